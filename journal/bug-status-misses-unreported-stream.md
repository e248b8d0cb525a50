# `status` misses a log stream that no report has named

**Status.** Two cases are fixed. The delay of a report remains open.

**Finder.** The fault simulation: seed 103084732 at `679e0ca`, and 103083460 at `d8d1682`. Not run on real processes.

**Symptom.** One copy too many, because a member of the newest stream was on a node that `status` showed as failed. No data was lost.

**Cause.** The leader learns of streams only from reports. While those are missing, it assumes a stream on each node that has failed since.

- In the first seed, the manager had missed the leader's views, and opened a stream on a node that had failed *before* its last report.
- In the second, the leader was cut off, but still received the manager's heartbeats. Each waited 500 ms for its lost response, which
  delayed the report.

**Fix.** While reports are missing, every crashed node may hold a stream. An isolated leader treats all reports as missing. With that,
both traces first differ at the violation, and pass.

**Cost.** While any server is failed, a volume shows one copy during a handover, and can show none during a failover.

**Open.** If the manager's heartbeats arrive, the leader assumes no unreported stream. A member that fails between the opening of a stream and
the arrival of its report therefore still counts until then. That is milliseconds, or longer while the leader's responses are lost.

**Rejected.** Distrusting all reports from before a failure would show every volume of the cluster as degraded at each failure, and still
miss a report in flight. An exact count needs writes to wait for the leader, which would stop them in each of its outages.

**Test.** `VerifiedCopyTest.NodeThatFailedBeforeTheLastReportMayHoldAStream` and `IsolatedLeaderRulesOutNoStream` failed without the fix.
`StreamCountsBeforeItsReportArrives` is an expected failure.
