# The scrub skipped what a mount needs

## Found by

A model tester, on real processes at `d4f34c0`.

## Symptom

A home with a damaged journal, or in a zeroed or deleted file, passed every scrub and repair. A restart then lost it.

## Cause

Only a mount read the superblocks, the checkpoints and the journal, and a deleted file stayed usable through its
descriptor. A table page was also verified only once if no home contained its start.

## Fix

The scrub of a home, and each search that finds damage, end with `HomeDisk::RepairMetadata`, which verifies the
superblocks and stores a checkpoint. A region that was erased or rolled back fails its disk, which returns in an
unplanned boot, so that all of its copies are verified. Each sync checks that the path still names the open file. Each
scrub verifies its pages again.

## Cost and limits

One checkpoint for each scrubbed home and each damaged range, and one `statx` for each sync. A node whose metadata
journal is deleted now exits at its next write to it.

## Tests

`ScrubberTest.EachScrubRepairsTheCheckpointsTheJournalAndThePages`,
`ScrubberTest.SearchThatFindsDamageRepairsTheJournal`, `DiskTest.Verification*`,
`PosixStorageTest.WriteToADeletedOrReplacedFileFails`, and `test_deleted_home_file_is_rebuilt`.
