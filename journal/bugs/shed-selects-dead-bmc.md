# A shed selected a server with a dead BMC

- **Found by:** A model tester, on real processes.
- **Symptom:** The node exited and its host stayed on. The shed failed, or after a change of the leader succeeded
  falsely.
- **Cause:** The policy ignored a silent BMC, and a BMC without a reading was taken for the simulator, which shuts down
  by itself.
- **Fix:** `is_shutdown_blocked` keeps such a node running. If it has already exited, it counts as powered, and the cap
  takes another server. An emergency names a server without any reading.
- **Attempts and limits:** Treating every BMC without a reading as a standard one failed
  `NextLeaderCountsABootBehindASilentBmcAgainstTheCap`, so the stored energy counters now identify the simulator. A cap
  still miscounts a host whose BMC dies during its shutdown, if the leader then changes.
- **Cost:** A server stays on while its standard BMC is silent. An emergency exits with 1 for a BMC that has not
  answered in this term, unless its server is in maintenance.
- **Test:** `FaultyBmcTest.CapTakesAnotherServer*`, `EmergencyNamesAServerWithASilentBmcInEveryTerm` and
  `CapSelectionTest.ServerWhoseShutdownIsBlockedStaysPowered`, which failed without the fix.
