# Many volumes with snapshots deadlock small logs

**Finder.** The simulation.

**Symptom.** 32 volumes with snapshots and one without overload four logs of 16 MiB. Writes fail with `ENOSPC`, and the logs are
not reclaimed within 20 minutes after the load has ended. That depends on the order of the appends: writes of 16 KiB
deadlocked, and writes of 64 KiB did not.

**Cause.** A reclaim needs the old units preserved, and a preservation needs log space. Each volume can have a pending unit of 64 KiB,
so together they can need more than the relocation reserves hold.

**Status.** Open. The rotation and the shared reserve of `bug-backup-blocks-offloading.md` suffice for 12 volumes on these logs, and
for 32 on logs of 256 MiB. A fix needs reservations in the loggers, or a preservation that bypasses the logs.

**Test.** `src/simulator/cluster/preservation_test.cc`: `OverloadedLogsAreReclaimed` is expected to fail.

**Mitigation.** Seed 2529 at `237896e` of the fault simulation ends in this deadlock, after a machine's destruction leaves
only pairs with full logs. Preservation now waits 5 s at a fill of 90% or more before it uses the last log space, so that
re-logging and a change of logs come first. That can delay reclaim by 5 s. In a trial build, the seed converged if the wait
applied from second 20, 30 or 36, but not from second 39. The bug therefore stays open, and the wait has no direct test.
