# After a backup, writes wait for a powered-off home

**Finder.** A model tester.

**Symptom.** With a snapshot, which every backup leaves, and both homes off, writes stopped after 19,073 distinct 64 KiB
units, with the logs under 1% full. They waited for a boot, or failed with `ENOSPC` after 600 s under a cap of two
machines.

**Cause.** `Preserver::AdmitWrite` counted 68 KiB for each pending unit against 1/32 of one log, and above that admitted
no write until it had read a home. The bound prevented a deadlock: a preservation needs log space, which only a reclaim
frees, which needs the preservation.

**Fix.** While no home takes reclaim, pending units may reach 1/8 of all logs. If their preservation fills the logs, the
clients' records are re-logged from the tail, so that the store's reclaimed records can be truncated; see
`docs/design/protocol.md`. A write to preserved or already overwritten units no longer waits. The volumes of a node share the
relocation reserve, because 12 volumes with 1/32 each deadlocked four logs of 2 GiB in the new test.

**Rejected or failed.** With the large bound also beside spinning homes, a 64 MiB write to 16 MiB logs timed out,
because the rotation moved mostly live data. With 1/8 of all logs of 16 or 128 MiB, appends in flight used up the
reserve; logs below 2 GiB now get 1/8 of one. Passes that failed for a lack of preservation occupied both workers of a
disk, so the store was never reclaimed; they are now deferred.

**Cost.** A rotation writes live records again. Off-loading with a snapshot still ends at 70% log fill instead of 94%.
32 volumes that overload four logs of 16 MiB still deadlock in the simulator. `ReleaseLogRequest` has a new field; a
logger without it causes no rotation above 80% fill.

**Test.** `tests/nbd/test_snapshot_stalls.py`: `test_writes_are_offloaded_after_a_backup`.
`src/simulator/cluster/preservation_test.cc`: `WritesToManyUnitsWakeNoHome` and `LogsRotateUntilAllUnitsArePreserved`.
