# status counted an erased home without a report

- **Found by:** A model tester, on real processes.
- **Symptom:** After a cold start or a failover, `status` showed two copies although one home was erased.
- **Cause:** Verification, streams and lost ranges came only from the manager's report, whose defaults mean full
  redundancy.
- **Fix:** Without a loaded report, the stored `VolumeState` decides. A node's return from a crash while reports are
  missing limits the volume to one copy, which covers log damage that keeps the disk generation.
- **Cost:** A recovering volume can show fewer copies than it has.
- **Tests:** `VerifiedCopyTest.StoredVerificationDecidesWithoutAReport`,
  `VerifiedCopyTest.StoredStreamsAndLossesCountUntilTheManagerHasLoaded`,
  `VerifiedCopyTest.CrashWhileReportsAreMissingLeavesOneCopy`.
