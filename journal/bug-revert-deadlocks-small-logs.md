# With small logs, a revert deadlocks the writes of every volume

**Finder.** A model tester.

**Symptom.** With `disk.log_capacity` of 4M or 8M, a revert did not end while a newer snapshot needed some of the
rewritten units. The logs stayed full, and the writes of other volumes stopped until that snapshot was deleted. One run
with 32M passed.

**Cause.** Probable, from reading the code: eight ranges of 1 MiB pass `AwaitLowPressure` together. `AllowReserves`
then opens the relocation reserve to every background write of the volume, including those of the revert. No space
remains to preserve the unit that reclaim waits for.

**Status.** Open; no fix attempted.

**Test.** `tests/nbd/test_open_snapshot_bugs.py`: `test_revert_completes_with_small_logs`. The bug is a race, so the
test reverts up to eight times, and its expected failure is not strict.
