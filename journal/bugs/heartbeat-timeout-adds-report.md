# Each heartbeat timeout added a full report

**Found** by a model's design review. That raised the load of a leader that was already overloaded.

**Cause.** Every failed call scheduled a report.

**Fix.** Only a failed call that carried a report does. That report is still repeated until a call succeeds, because the
leader may lack it.

**Test.** `TimeoutOfAHeartbeatWithoutAReportAddsNoReport` fails without the fix.
