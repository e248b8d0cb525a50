# Energy was counted twice after a BMC crash

- **Found by:** A model tester, on real processes.
- **Symptom:** `power report` added each server's whole counter again.
- **Cause:** Any decrease was taken for a reset to zero, but the BMC restarts from its last save.
- **Fix:** An interval in which a counter decreases adds neither energy nor a baseline.
- **Cost:** The report lacks that one interval.
- **Test:** `CounterRollbackTest.CounterThatRestartsFromAnOlderValueIsNotCountedAgain`, which failed without the fix.
