# Small reads of a limited snapshot overtook a large one

**Finder.** A model tester, on real processes.

**Symptom.** With 224 KiB/s and 288 outstanding reads of 64 KiB, a read of 1 MiB had no reply after 170 s. `9e2bd77` shows it too.

**Cause.** The head of the queue timed out too, and smaller reads took the permits that it had accumulated.

**Fix.** Reads queue by age, with the timeout, for a turn. The read that holds the turn waits for its bytes without a timeout.

**Cost.** One more read of a disconnected client can run.

**Test.** `SnapshotLoadTest.LargeReadOfALimitedSnapshotDoesNotStarve` failed before the fix.
