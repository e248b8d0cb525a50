# A manager stayed on a node that reached only a damaged home

**Finder.** The fault simulation: seed 103132247 at `679e0ca`. Not run on real processes.

**Symptom.** Reads of damaged sectors waited for a broken link, although another node reached the intact home.

**Cause.** The selection of a manager counted a run as reachable through a home with damaged sectors.

**Failed attempt.** Such a home no longer replaced an unreachable one. The seed passed, but a model tester showed on real processes that one
bad sector then moved the manager to a node that its gateway could not reach, which stopped the whole volume.

**Fix.** A volume with a damaged home prefers a manager that reaches every home, with less weight than a gateway. The seed was not replayed with this.

**Cost.** One more failover in that case.

**Test.** `ManagerAssignerTest.ManagerThatReachesOnlyADamagedHomeMoves`, which failed without the fix, and
`DamagedHomeMovesNoManagerAwayFromItsGateway`, which failed with the first attempt.
