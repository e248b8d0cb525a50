# A recovery with full logs cannot preserve units

**Finder.** A model's design review.

**Symptom.** A volume with a snapshot does not recover while even the recovery reserves of its logs are full. It recovers, with its
data, once the snapshot is deleted.

**Cause.** A recovery that cannot log its tail again frees space by reclaiming the earlier records. `Preserver::PreserveRange` refuses
that for a run with pending units: a preservation logs new versions, which needs log space and a complete recovery.

**Status.** Open; no fix attempted. It needs a preservation that bypasses the logs. Skipping the preservation would corrupt the snapshot.

**Test.** `src/manager/snapshot/open_snapshot_bugs_test.cc`: `RecoveryCompletesWithFullLogs` is expected to fail. It fills the reserves
with appends of another volume.
