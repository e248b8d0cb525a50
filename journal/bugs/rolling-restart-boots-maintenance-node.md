# A rolling restart booted a server in maintenance

- **Found by:** A model tester, on real processes.
- **Symptom:** The BMC powered on a server that was being serviced.
- **Cause:** The command skipped only the state `off`, and a stopped node is `failed`.
- **Fix:** The command skips nodes in maintenance, and the leader refuses a graceful restart of a stopped one.
- **Cost:** A running node in maintenance is not restarted either.
- **Tests:** `VerifiedCopyTest.GracefulRestartDoesNotBootAServerInMaintenance`.
