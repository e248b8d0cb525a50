# One source's hold time ended another's emergency

- **Found by:** A model tester, on real processes. A model's design review found the other instances.
- **Symptom:** All servers booted 115 s before the deadline of the second UPS.
- **Cause:** The record had only the earliest deadline, which was compared with the wall clock. A source that was added
  without etcd was not passed to a successor.
- **Fix:** The record has a deadline for each source, and the emergency holds until the last. Hold times and cap
  expiries use the monotonic clock. A successor merges unsaved sources. The restore of one source ends no quiesce, and a
  superseded cap request does not skip the withdrawal of the emergency.
- **Cost:** One appended field. A leader of `d4f34c0` ignores it, and behaves as before.
- **Test:** `ShutdownTest.EmergencyHoldsUntilTheLatestDeadlineOfItsSources`,
  `SuccessorInheritsASourceThatWasNeverStored`, `ClockJumpDoesNotEndAnEmergency`, `RestoreOfOneSourceDoesNotEndAQuiesce`
  and `CapTest.ClockJumpDoesNotExpireACap`, which failed without the fix.
  That failure of the first test can also stem from the restarted controller of `restart-ends-emergency`.
