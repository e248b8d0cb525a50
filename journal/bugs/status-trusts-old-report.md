# `status` took an old report for a current one

**Finder.** The fault simulation: seeds 103011668, 103020837 and 103040362 at `9e2bd77`. Not run on real processes.

**Symptom.** One copy too many, because the leader missed a stream whose member was down or erased.

**Cause.** In the first seed, the heartbeat that ended a partition had no report, but ended the manager's silence. In the
others, a heartbeat that had timed out arrived seconds after its successors, and replaced their report.

**Fix.** A manager may have unreported streams from a failure until its next report. The leader ignores a report whose
`layout_revision` is below that of the previous one of its epoch. With that, each trace at `9e2bd77` first differs at the
violation, and passes. For 103040362 the second rule was enabled only 5 s earlier, since it also changes a previous step.

**Cost.** None. A delayed report with the same streams and homes still replaces a newer one.

**Test.** `VerifiedCopyTest.ResumedHeartbeatWithoutAReportRulesOutNoStream` and `DelayedReportDoesNotReplaceANewerOne`.
Both failed without the fix.
