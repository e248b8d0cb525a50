# A clone with a lost bitmap answered no request

- **Found by:** a model tester.
- **Symptom:** After `volume accept-loss`, reads and writes of an unfinished clone hung.
- **Cause:** The load of the bitmap retried a final error.
- **Fix:** The units of a destroyed sector are compared with the snapshot. A unit is marked as lost only if it has a
  zero sector where the snapshot has data, or if either cannot be read. None is copied again, which could overwrite a
  client's write.
- **Cost:** Requests wait for that comparison.
- **Test:** `SnapshotFaultTest.CloneWithALostBitmapKeepsItsDataAndFailsTheUncopiedUnits`.
