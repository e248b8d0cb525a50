# A shed during an outage became a cap of zero

- **Found by:** A model tester, on real processes.
- **Symptom:** The repeated shed of a solar controller kept the whole cluster off.
- **Cause:** The base counted unpowered servers only around a declared emergency.
- **Fix:** `CountShedBase` also counts failed servers within their repair delay, and older failures if those are the
  majority.
- **Cost:** A shed soon after a server has lost power counts that server as already shed.
- **Test:** `CapTest.ShedDuringAnOutageCountsTheServersThatLostPower`, which failed without the fix.
  `ShedDoesNotCountServersThatFailedLongAgo` guards the opposite error.
