# A damaged log took writes that it could not recover

## Found by

A model tester, on real processes at `d4f34c0`.

## Symptom

Writes that were acknowledged after a log file, or 12 MiB of its truncated records, had been zeroed were missing from
that log after a power cut.

## Cause

A checksum mismatch changed nothing in the logger, so new records depended on a lost table and superblock. The scan of
the open segment ended 8 MiB after the last intact trailer.

## Fix

A mismatch starts the scrub of the log, which first verifies the superblock and rewrites the table. The table records
how much of the open segment is reserved, and a recovery scans all of that. Scanning every open segment to its end was
rejected by reasoning: it adds 0.8 s to each boot of a logger.

## Cost and limits

Up to two more table writes for each segment. The first boot after the upgrade scans the whole open segment. Damage to a
table that no read exposes lasts until its next rewrite, at most 1/30 of the scrub period on a spinning disk.

## Tests

`LogRecoveryTest.RecordsAfterALongGapInTheOpenSegmentAreRecovered`, and in `LogScrubberTest`:
`FailedReadRestoresTheTableForLaterRecords`, `TableOfALogWithoutLiveRecordsIsRestored` and
`ErasedFileTakesNoAppendAfterAFailedRead`.
