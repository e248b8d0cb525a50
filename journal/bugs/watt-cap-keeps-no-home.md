# A watt cap kept two servers without homes

- **Found by:** A model tester, on real processes.
- **Symptom:** Under `--watts 300`, a read of a sleeping volume never returned.
- **Cause:** The test for a cap that allows no exchange considered only the machine limit.
- **Fix:** `AllowsExchanges` also requires the watts of two running servers and one boot.
- **Cost:** Such a cap can have to drain a logger.
- **Test:** `CapSelectionTest.WattCapForTwoServersKeepsAHomeOfASleepingVolume`, which failed without the fix.
