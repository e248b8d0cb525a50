# `status` misses a log stream that no report has named

**Finder.** The fault simulation: seed 103084732 at `679e0ca`, and 103083460 at `d8d1682`. Not run on real processes.

**Symptom.** One copy too many, because a member of the newest stream was on a node that `status` showed as failed. No data was lost.

**Cause.** The leader learns of streams only from reports. While those are missing, it assumes a stream on each node that has failed since.

- In the first seed, the manager had missed the leader's views, and opened a stream on a node that had failed *before* its last report.
- In the second, the leader was cut off, but still received the manager's heartbeats. Each waited 500 ms for its lost response, which
  delayed the report.

**Fix.** While reports are missing, every crashed node may hold a stream. An isolated leader treats all reports as missing. With that,
both traces first differ at the violation, and pass.

**Cost.** While any server is failed, a volume shows one copy during a handover, and can show none during a failover.

**Second case.** If the manager's heartbeats arrived, the leader assumed no unreported stream. `status` requested reports, but accepted any
that arrived later, and silently used old ones after 500 ms.

**Second fix.** Each request for a report and each heartbeat response carries a reading of the leader's clock, and a node returns the
highest one with its next report. The leader dates the report by that reading instead of its arrival, so a delayed report proves nothing
new. `status` waits for a report that follows its own request. The volumes of a node that has not answered after 500 ms get the count for
missing reports, until it does. The answer is one number for the whole node, and costs nothing for each volume.

A plain counter would have served `status`. A clock reading also dates each report for the older rules about log resets, reboots and failed
migration targets, without a table from numbers to times. No two clocks are compared.

**Limit.** Metrics, alerts and cached API responses request no report. They are as old as the last one, at most 5 s while heartbeats arrive.

**Rejected.** Distrusting all reports from before a failure would show every volume of the cluster as degraded at each failure. An earlier
version of this entry claimed that an exact count needs writes to wait for the leader. That was wrong: only the reader of the count must wait.

**Test.** `VerifiedCopyTest.NodeThatFailedBeforeTheLastReportMayHoldAStream` and `IsolatedLeaderRulesOutNoStream` failed without the first
fix. `StreamCountsBeforeItsReportArrives`, which now refreshes the reports as `status` does, and
`ReportThatWasBuiltBeforeTheRequestRulesOutNoStream` cover the second.
