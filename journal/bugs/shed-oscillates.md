# Plans cancelled each other's drains

- **Found by:** A model tester, on real processes.
- **Symptom:** A shed drained and undrained two sets of servers every 50 ms, and missed two minutes.
- **Cause:** A new node had the demand `kReserve` only while it ran. Once it drained, its catch-up raised it to
  `kReclaim`, so the cap selected another node.
- **Fix:** A drain keeps that demand. Among nodes with equal loss and without logs, a draining one ranks first.
- **Cost:** None measured.
- **Test:** `CapSelectionTest.DrainOfANewNodeInACatchUpIsNotCancelled`, which failed without the fix.
