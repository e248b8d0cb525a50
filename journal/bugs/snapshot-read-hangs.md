# A read of a snapshot without homes got no reply

- **Found by:** a model tester.
- **Symptom:** With both homes empty, a read of the volume failed, and one of its snapshot hung.
- **Cause:** The error became `kUnavailable` to protect clones and the preserver, and the gateway retried that.
- **Fix:** It is now `kRecoverableLossError`, which the gateway reports as `EIO`.
- **Cost:** None. A gateway of `d4f34c0` still retries it.
- **Test:** `SnapshotFaultTest.SnapshotReadFailsWhileEveryHomeIsEmpty`.
