# The cache served data that a revert had discarded

- **Found by:** a model tester.
- **Symptom:** After a revert over a destroyed unit, a read returned the data from after the snapshot.
- **Cause:** Marking a range as lost writes no record, so nothing updated the cache.
- **Fix:** A read that overlaps a lost range bypasses the cache. That also covers a fill in progress.
- **Cost:** None.
- **Test:** `CachedSnapshotFaultTest.RevertOverADestroyedUnitHidesItsCachedData`.
