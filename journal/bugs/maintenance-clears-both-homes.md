# Both homes could be stopped for maintenance

- **Found by:** A model tester, on real processes.
- **Symptom:** `node list` cleared both homes of a volume at once.
- **Cause:** A node in maintenance counted as a partner.
- **Fix:** `IsStopExpected` excludes it, for maintenance, restarts and power-offs.
- **Cost:** With both in maintenance, neither is cleared.
- **Tests:** `VerifiedCopyTest.NodeInMaintenanceIsNoPartner`.
