# A manager stayed on a node that reached only a damaged home

**Finder.** The fault simulation: seed 103132247 at `679e0ca`. Not run on real processes.

**Symptom.** Reads of damaged sectors waited for a broken link, although another node reached the intact home.

**Cause.** The selection of a manager counted a run as reachable through a home with damaged sectors.

**Fix.** Such a home does not replace an unreachable one. With that, the trace first differs at the failover, and passes.

**Cost.** One more failover in that case.

**Test.** `ManagerAssignerTest.ManagerThatReachesOnlyADamagedHomeMoves`, which failed without the fix.
