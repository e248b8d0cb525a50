# Small reads of a limited snapshot overtake a large one

**Finder.** A model tester, on real processes.

**Symptom.** With 224 KiB/s and 288 outstanding reads of 64 KiB, a read of 1 MiB had no reply after 170 s. `9e2bd77` shows it too.

**Cause.** From the code: the head of the queue times out too, and smaller reads take the permits that it had accumulated.

**Fix.** Open; none was tried. Suggested: exempt the head from the timeout.

**Test.** `SnapshotLoadTest.LargeReadOfALimitedSnapshotDoesNotStarve` is expected to fail.
