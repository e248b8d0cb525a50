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
