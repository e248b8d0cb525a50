# With small logs, a revert deadlocks the writes of every volume

**Finder.** A model tester.

**Symptom.** With `disk.log_capacity` of 4M or 8M, a revert did not end while a newer snapshot needed some of the
rewritten units. The logs stayed full, and the writes of other volumes stopped until that snapshot was deleted. One run
with 32M passed.

**Cause.** While a reclaim waited for a unit, every background write of the volume could use the relocation reserve,
including those of the revert. Eight batches of 1/16 of a log each could too. No space remained for that unit.

**Fix.** Only the snapshot store writes into the reserve. A batch starts above 98% fill only if a reclaim waits for its
units, and the concurrent batches of a volume take at most 1/64 of a log.

**Cost.** Logs below 512 MiB preserve with smaller or fewer concurrent batches.

**Test.** `tests/nbd/test_snapshot_stalls.py`: `test_revert_completes_with_small_logs`.
`src/simulator/cluster/preservation_test.cc`: `RevertLeavesTheReserveToThePreservation`.
