# A large clone made each new manager fail

- **Found by:** a model tester.
- **Symptom:** After one failover of a 64 TiB clone that was 80% copied, two nodes were declared failed in turn.
- **Cause:** The new manager scanned the copied part of the bitmap without yielding, for longer than the failure
  timeout.
- **Fix:** The scan yields after each 32 GiB.
- **Cost:** None.
- **Test:** `CloneCopierTest.ScanOfCopiedWindowsYieldsToTheEventLoop`.
