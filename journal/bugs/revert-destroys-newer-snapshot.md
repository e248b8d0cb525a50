# A revert destroyed a unit of a newer snapshot

- **Found by:** a model tester.
- **Symptom:** After a revert to a snapshot with a destroyed sector, that unit of an intact, newer snapshot failed with
  `EIO`.
- **Cause:** A lost range has no version, and was marked before the unit was preserved. Reclaim made the same mistake
  when both copies of a log record were destroyed.
- **Fix:** The revert and reclaim preserve the pending units first.
- **Cost:** None.
- **Test:** `SnapshotFaultTest.RevertOverADestroyedUnitKeepsTheNewerSnapshot` and
  `DestroyedLogRecordKeepsTheUnitOfAnEarlierSnapshot`.
