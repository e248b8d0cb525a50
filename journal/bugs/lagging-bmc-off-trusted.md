# A lagging `Off` was taken for a completed shutdown

- **Found by:** A model tester, on real processes.
- **Symptom:** Soon after a boot, a shed or an emergency succeeded with hosts on. The late `On` then ended the
  emergency.
- **Cause:** Any `Off` counted, even if the BMC had never reported the current boot.
- **Fix:** `PowerMeter` counts a server as on from its first heartbeat until the BMC has reported `On`, for at most 150
  s. Only a server for which `IsConfirmedOff` was true can show that power has returned.
- **Cost:** If the BMC never reports that boot, the command waits up to 150 s. With standard BMCs, a new leader can miss
  a return of power in its first 150 s, and shut those servers down again.
- **Test:** The three tests `FaultyBmcTest.LaggingOffState*`, which failed without the fix.
  That failure of the third test can also stem from the restarted controller of `restart-ends-emergency`.
