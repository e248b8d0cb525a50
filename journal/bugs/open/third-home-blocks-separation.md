# A third home keeps another volume out of a full rack

**Finder.** Fault seed 471 of a development build, with 16 servers and very small disks. Its author took that for a true lack of space, and enlarged the disks of
the seeds with racks. A model that reviewed this change found that the space had sufficed, and reproduced the state on six real nodes.

**Symptom.** After a repair within one rack, the homes of some runs stay in that rack, although the other rack has space for one copy of every volume. `status` shows that data.

**Cause.** `SeparationPlanner::FreeSpaceFor` evicts only runs that have no home in the rack of the blocked run. A run with three replicas and two homes in the full rack has one there, so it stays.

**Fix.** Open. A home should also be evictable if its run still spans two racks without it. The seeds with racks should then get small disks again.

**Test.** `ThirdHomeLeavesAFullRackForARunWithoutAHomeThere` is expected to fail.
