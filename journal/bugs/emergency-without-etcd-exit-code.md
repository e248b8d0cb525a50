# A successful emergency without etcd exited with 1

- **Found by:** A model tester, on real processes.
- **Symptom:** All servers were off, but the command named one as powered.
- **Cause:** Only nodes that had committed their power-off were polled quickly. Streams, which cannot be sealed without
  etcd, also counted as an obstacle.
- **Fix:** Every powered server is polled quickly in the last phase, and once more before a failure is reported. The
  result depends only on the servers.
- **Cost:** Exit code 0 does not imply sealed streams. The others are recovered as after a crash.
- **Test:** `ShutdownTest.EmergencyWithoutTheMetadataStoreIsReportedAsComplete`, which failed without the fix.
