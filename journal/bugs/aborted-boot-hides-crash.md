# A cap turned a crashed node into one that is off

- **Found by:** A model tester, on real processes.
- **Symptom:** Its copies counted, and no repair started.
- **Cause:** `CompleteForcedOff` set `off` whatever the stored state was.
- **Fix:** Without a stored power-off, the node returns to `failed`.
- **Cost:** Its repair delay starts again at the aborted boot. A long cap now rebuilds its homes.
- **Tests:** `VerifiedCopyTest.CrashedNodeStaysFailedAfterAnAbortedBoot`.
