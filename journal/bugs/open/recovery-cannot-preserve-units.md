# A recovery with full logs cannot preserve units

**Finder.** A model's design review.

**Symptom.** A volume with a snapshot does not recover while even the recovery reserves of its logs are full. It recovers, with its
data, once a log has space or the snapshot is deleted.

**Cause.** A recovery that cannot log its tail again frees space by reclaiming the earlier records. That needs their units
preserved, and a logged preservation needs log space and a complete recovery.

**Fix.** Partial. The recovery preserves [directly](../../../docs/design/protocol.md#direct-preservation). It first discards the store's unapplied
records, because a later recovery could otherwise find an uncommitted table sector that lists a reused slot.

**Status.** Open if a sector of the table is among the records that the recovery has not applied, as after a crash directly after a
logged preservation. That record may have committed, so the homes may have lost its units, and a second preservation would store new
data. A fix must write those records to the store first; that was not tried.

**Cost.** See `snapshots-deadlock-small-logs.md`.

**Test.** `RecoveryCompletesWithFullLogs` of `FullLogRecoveryTest`, the first case, and of `DirectWriterTest`. `RecoveryOfATableRecordCompletesWithFullLogs` is
expected to fail.
