# With 1 TiB of snapshot data, one failover starts an endless series

**Finder.** A model tester.

**Symptom.** A 1 TiB volume with a snapshot was trimmed completely in random order, and its manager was killed once.
Each new manager was declared failed after 2 to 5 s, and a snapshot read had no reply after 90 s. A rolling restart had
the same effect. Deleting the snapshot ended it.

**Cause.** The table's 16.8 million entries were indexed without suspending: 3 to 8 s of CPU time without a heartbeat,
against a failure timeout of 1.75 s. A deletion rebuilt the index likewise, a failover inserted each unit of each logged
trim, and a recovery with full logs reloaded the table for each batch.

**Fix.** A load indexes one group at a time, and resumes after a failed read. The index is keyed by the stored version,
so a deletion changes no lookup and only frees slots, in steps. Pending units are bitmaps. A recovery loads the table
once for each committed version, and charges it. A revert yields during its scan.

**Rejected or failed.** The first version moved the pending units of a deleted snapshot to the older one, even if that had an
entry for them. They were preserved again from overwritten homes. Fault seed 389 found the wrong snapshot data;
`DeletionDoesNotMakeAPreservedUnitPendingAgain` and `RandomStepsKeepEverySnapshot` cover it.

**Cost.** A load pauses 100 µs for each 4,096 entries. Slots become free shortly after a deletion, not at once. Tables
still load without admission, so several large ones can exceed `node.memory_size`.

**Test.** `src/manager/snapshot/snapshot_store_test.cc`: `TableIsIndexedInTimeSlices`. `slot_table_test.cc`:
`DeletionFreesSlotsInStepsAndKeepsLookupsCorrect`.
