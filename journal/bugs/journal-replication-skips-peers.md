# Concurrent journal replications retried the same unreachable peers

- **Found by:** The fault simulation's availability checker, in 1 of 4,000 seeds. Not run on real processes.
- **Symptom:** With one rack cut off, a volume with snapshots did not serve, although its manager reached a second rack.
- **Cause:** Each failed replication advanced the shared peer index by three. Two volumes failed together, so with six peers
  the index returned to the same three, and the reachable peer was never tried.
- **Fix:** Attempts that started at one index advance it once. The seed fails without that and passes with it.
- **Cost:** None.
- **Test:** `JournalReplicatorTest.ConcurrentFailuresSkipNoPeer`, which failed without the fix.
