# An emergency left hosts on

- **Found by:** A model tester, on real processes.
- **Symptom:** After a change of the leader or one status 503, hosts with standard BMCs stayed powered.
- **Cause:** The emergency sent one request, and none to a node that had exited in an earlier term.
- **Fix:** `EmergencyPowerOff` repeats the request for each powered server until it is accepted, and sends `ForceOff` 5
  s before the deadline. A repeated command repeats the requests.
- **Cost:** A host whose shutdown is too slow loses power 5 s before the deadline.
- **Test:** `FaultyBmcTest.EmergencyRepeatsAFailedShutdownRequest`, `NextLeaderShutsDownTheHostsOfAnEmergency` and
  `EmergencyForcesAHungHostOffBeforeTheDeadline`, which failed without the fix.
  That failure of the second test can also stem from the restarted controller of `restart-ends-emergency`.
