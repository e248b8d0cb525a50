# A deposed leader shut down a server that had rejoined

- **Found by:** A model tester, on real processes.
- **Symptom:** A leader that was paused during `node remove` powered the machine off after it had joined as a new node.
- **Cause:** The shutdown of a removed server did not check the term. Other resets checked only a lease of 2 s, before a
  wait.
- **Fix:** `PowerMeter::ResetServer` commits a transaction that compares the term, and then rechecks the caller's
  conditions and the BMC's identity. It repeats a probe of the node that is older than 50 ms.
- **Cost:** One etcd transaction for each reset.
- **Test:** `DeposedLeaderTest.RemovedServerThatWasPoweredOnAgainIsNotShutDown` and
  `FaultyBmcTest.BootCommandIsNotRetriedInMaintenance`, which failed without the fix.
