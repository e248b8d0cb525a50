# With a snapshot, trims of unallocated space stall all writes of the volume

**Finder.** A model tester.

**Symptom.** After a backup and four trims of 2 GiB of unallocated space, a 4 KiB write elsewhere waited over 50 s.
Behind 100 trims it had no reply after 800 s.

**Cause.** The preserver handled 16 units in each batch and waited for its commits, also for units that were never
allocated. Writes were admitted in order, so they waited behind the trims.

**Fix.** A trim of unallocated space is logged at once. Its units get their entries without a read, 2,048 in each batch.
A write passes the trims of other ranges that wait for a preservation, and their units do not count against it. The
dirty bitmap still lists every trimmed unit.

**Rejected or failed.** Admitting large trims of allocated space at once let simultaneous trims and writes of 32 volumes
fill the logs, and writes failed with `ENOSPC`.

**Cost.** None in the format. A trim of allocated space still waits for its own units, and any trim still takes snapshot
space.

**Test.** `tests/nbd/test_snapshot_stalls.py`: `test_trims_of_unallocated_space_do_not_stall_a_write`.
`src/simulator/cluster/preservation_test.cc`: `WritePassesOnlyAWaitingTrimOfAnotherRange`.
