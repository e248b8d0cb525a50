# A shed failed after a node was replaced

- **Found by:** A model tester, on real processes.
- **Symptom:** For 10 minutes after `node remove` and `node add`, a shed exited with 1.
- **Cause:** The BMC dropped the system before the controller had read `Off`. The cap counted the server, but the plan
  made no room for it.
- **Fix:** Status 404 for a removed server counts as `Off`. If a removed server stays on or silent, the cap takes
  another one.
- **Cost:** One more server can be off for up to 10 minutes.
- **Test:** `FaultyBmcTest.RemovedServerWhoseSystemIsGoneCountsAsOff` and `CapMakesRoomForARemovedServerWithASilentBmc`,
  which failed without the fix.
