# A resumed leader shut the cluster down

- **Found by:** A model tester, on real processes.
- **Symptom:** A leader that was paused during an emergency sent `GracefulShutdown` to every server when it resumed,
  after the emergency had ended.
- **Cause:** The emergency commanded the BMCs without a check of its term. Its requests also survived `power restore`.
- **Fix:** `PowerMeter::ResetServer` calls `TermVerifier` before each reset. In an emergency that asks etcd and the
  nodes (`GetLeaderTerm`), and after a pause it needs an answer. `EmergencyPowerOff` owns the requests, and ends with
  its phase.
- **Attempts and limits:** A BMC request cannot be conditional, so a pause between the check and the request remains
  possible.
- **Cost:** One etcd transaction for each reset, or 1 s without etcd. A leader that was paused and then reaches neither
  etcd nor a node powers nothing off. One new RPC.
- **Test:** `DeposedLeaderTest.EndedEmergencyIsNotContinued`; all three partitions failed without the fix.
  The fault simulation caught the mutation `reset-without-term` in 4 of 1,000 seeds.
