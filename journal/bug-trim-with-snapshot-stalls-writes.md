# With a snapshot, trims of unallocated space stall all writes of the volume

**Finder.** A model tester.

**Symptom.** After a backup and four trims of 2 GiB of unallocated space, a 4 KiB write elsewhere waited over 50 s.
Behind 100 trims it had no reply after 800 s.

**Cause.** `Preserver::SweepRun` preserves 16 units in each batch, and waits for its commits, also for units that were
never allocated. Writes are admitted in order, so they wait behind the trims.

**Status.** Open; no fix attempted.

**Test.** `tests/nbd/test_open_snapshot_bugs.py`: `test_trims_of_unallocated_space_do_not_stall_a_write`, a strict
expected failure.
