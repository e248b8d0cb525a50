# A partial recovery reported a range as lost

**Finder.** The fault simulation: seed 80842789 at `f01bd3f`.

**Symptom.** A range that an unapplied record held was reported as destroyed until the recovery ended.

**Cause.** `MarkLost` assumes that the map has every record, which is false while a recovery reclaims.

**Fix.** `MarkLost` refuses a range that overlaps an unapplied record, so that pass waits for the recovery. The recovery
may in turn need the log space of that pass. After a minute without its progress, the range is therefore marked, as
provisional: neither the report, nor `status`, nor the next manager counts it. The simulation's checker accepts no mark,
not even that one.

**Rejected or failed.** Refusing the mark forever would pin the logs that the recovery needs. Omitting it would serve zeros
if a later recovery dropped the record. Writing the record's data early could overwrite an unpreserved unit of a snapshot.

**Cost.** One appended field. Such a recovery can take a minute longer.

**Test.** `RecoveryTest.RangeOfAnUnappliedRecordIsNotMarkedAsLost`, which failed without the refusal,
`DamagedRangeOfAnUnappliedRecordDoesNotDeadlockFullLogs`, `RangeOfAnUnappliedRecordIsNotReportedAsLost` and
`ProvisionalLossBecomesFinalWithoutItsRecord`. The seed no longer has that execution.
