# An old loss destroyed new snapshots

- **Found by:** a model tester.
- **Symptom:** After `volume accept-loss`, a fully trimmed volume kept 0 copies, and a restart lost its new snapshot.
- **Cause:** Nothing overwrote the lost ranges of internal runs, so the next load of the table failed.
- **Fix:** `VolumeSnapshots::RewriteLostRanges` rewrites a loaded table or bitmap from memory, and zeroes unused ranges.
  A cut waits while a part of the table is lost or has no readable home.
- **Cost:** `snapshot create` waits for the repair of such a store.
- **Later:** A review found that the rewrite did not start in the epoch of a volume's first snapshot. It does now (`LostSlotIsZeroedByTheManagerThatCreatedTheStore`).
- **Test:** `SnapshotFaultTest.LossInAnUnusedStoreDoesNotAffectLaterSnapshots` and
  `LostSlotFailsOnlyItsUnitAndIsZeroedOnceItIsFree`.
