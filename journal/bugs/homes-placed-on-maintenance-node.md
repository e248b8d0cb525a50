# New homes were placed on nodes in maintenance

**Finder.** A model tester, on real processes.

**Symptom.** Two of six nodes were in maintenance, and `node list` said that they could be stopped. A new volume got both
homes there, and was unreadable after their stop. A drain chose such a node too.

**Cause.** Placement excluded a node in maintenance only once it had stopped.

**Fix.** `SpaceMap::FindDisk` ranks such a node last, after the separation of racks. Moves that only balance load or save
energy leave it out.

**Rejected.** Excluding it altogether would make repairs, resizes and the growth of snapshot stores wait in a small cluster.

**Cost.** If only a node in maintenance fits, it still gets the home. `node list` reports when that forbids its stop.

**Test.** `PlacementTest.*Maintenance*`.
