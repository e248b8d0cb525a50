# Rare seeds fail the checks of `status` and of the plan's input

**Finder.** The simulation, in 58,000 seeds from 110,000,000 at `eeff6f2`. Not run on real processes. No seed lost data or served a stale read.

**Wrong guess.** The suspect was the combination of the leader's clock reading with reports that omit unchanged volumes. It has no part in any of the five seeds.

## A damage report delays the next one (110020167, 110042846)

**Symptom.** `status` shows two copies of a sector that has one home and no log record.

**Cause.** A medium error spanned two homes of one disk. Writes found both, and the node reported the first. `Scrubber::ReportDamage` then slept for
its poll interval, also after a success. Meanwhile the node knew of the second damage, and the manager and `status` did not.

**Fix.** Only the retry of a failed report waits, and new damage ends that wait. The checker is unchanged.

**Test.** `ScrubberTest.EarlierReportDoesNotDelayNewDamage`.

## An adoption changes a report without marking it (110044651, 110054421)

**Symptom.** The policy's copy of the volumes differs from the leader's state.

**Cause.** `UnlistedService::TryRelabelHomes` marked the volume only for each home that it still awaited. The last round awaits none, and clears
`needed_nodes`. Until the following commit, the policy kept the old list, and so could keep a server powered.

**Fix.** The mark follows the assignment.

**Test.** `UnlistedServiceTest.PolicyObservesTheEndOfTheRelabellingBeforeItsCommit`.

## The checker took a cached count for that of `status` (110056526)

**Symptom.** Two copies of a logged sector while one of its loggers is down.

**Cause.** Messages were being lost. The manager opened a stream at 3.777 s, and no report of it had arrived when the leader declared one
member failed at 4.046 s. The checker read the cached count, which [may miss such a stream](../../docs/concepts.md). `status` requests reports first.

| Option | Result |
| --- | --- |
| Distrust each report that precedes a failure | Every volume of the cluster shows as degraded at each failure, and as unavailable if two racks have one. Rejected. |
| Exempt unreported streams from the check | It would no longer find [the earlier bugs](status-misses-unreported-stream.md) of that kind. Rejected. |
| Do what `status` does | Chosen |

**Correction.** If a stored stream has a member that is down, and the last report lacks it, the checker calls `Leader::RefreshReports` once for that stream. It checks the volume
when the call has returned, after at most 0.5 s, whether or not a report has arrived. All other counts are checked as before. The trace is the same up to that call, and the count is right after it.

**Test.** `VerifiedCopyTest.StreamCountsBeforeItsReportArrives` already covered the product.
