# A partial recovery reported a range as lost

**Finder.** The fault simulation: seed 80842789 at `f01bd3f`.

**Symptom.** A range that an unapplied record held was reported as destroyed until the recovery ended.

**Cause.** `MarkLost` assumes that the map has every record, which is false while a recovery reclaims.

**Fix.** A loss is provisional while the recovery's unapplied records overwrite all of it. That is stored, so neither
the report, nor `status`, nor the next manager counts it. The simulation's checker accepts a provisional mark until the
earlier streams are sealed, and no other.

**Rejected or failed.** Refusing the mark would pin the logs that the recovery needs. Omitting it would serve zeros if a
later recovery dropped the record.

**Cost.** One appended field.

**Test.** `RecoveryTest.RangeOfAnUnappliedRecordIsNotReportedAsLost` and `ProvisionalLossBecomesFinalWithoutItsRecord`.
Both start from a stored mark; the seed no longer has that execution.
