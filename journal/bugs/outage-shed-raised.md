# `node restart` of a dead server raises the limit of a shed

**Finder.** A model tester, on real processes.

**Symptom.** One of six hosts was dead, and a shed of 30% left three on. `node restart` of the dead one raised the cap to four.

**Cause.** A standard BMC accepts the power-on, so the node becomes `kBooting`. `IsInOutage` took that state for a return of
power, and `ExpireCaps` stored it. A leader change had the same effect on a dead server whose record says `kOff`.

**Fix.** Only a heartbeat, or a BMC that reports `On`, is a return.

**Cost.** After a leader change, a server that is stored as off stays in the outage until the plan boots it.

**Test.** `PartialOutageTest.RestartOfADeadServerKeepsTheShed` and `CapTest.LeaderChangeIsNoReturnOfADeadServerThatIsStoredAsOff`.
