# A new leader ignored an accepted power-on

- **Found by:** A model tester, on real processes.
- **Symptom:** A hard cap was reported as met, and exceeded 55 s later.
- **Cause:** The reading `Off` took precedence over the stored `commanded_boot_id`.
- **Fix:** With a standard BMC, the new leader continues that boot as its own, with the BMC's delay. A boot that is
  cancelled before its first command clears the stored ID.
- **Cost:** If the command was never sent, the server holds its slot for 150 s, and then counts as a failed boot.
- **Test:** `FaultyBmcTest.NextLeaderCountsAnAcceptedPowerOn`, which failed without the fix.
