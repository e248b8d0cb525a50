# Reclaim livelocks beside client reads

**Finder.** A model tester, on real processes.

**Symptom.** With 24 volumes on three disks that served random reads, no reclaim pass ended, and every write failed with
`ENOSPC`.

**Cause.** A batch had a fixed timeout, whatever else used its disk. The node finished the abandoned request, and the
retry repeated it. Refusals by a full write queue, and timeouts of source reads, also failed the whole pass.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost. A batch that a full queue refuses is resent without a
bound, and without a new read. A pass becomes urgent between its batches. After a pass of over a minute, the partial
passes of that disk shrink to a minute.

**Rejected or failed.** Request IDs would need a table and a feature level in each handler. The transport already knows
that a call on a live connection is in progress.

**Cost.** One ping for each half timeout of a silent connection; no format change. A handler that never answers now
blocks its caller until the peer fails. Urgent reclaim still gets only about 30 commands per second beside reads, and a
pass that has begun is not shortened, so a larger overload can refuse writes until its first passes end. A pass, a
migration or a catch-up still restarts after a real failure.

**Test.** `OverloadTest.SlowBatchOfSmallTrimsIsSentOnce`,
`OverloadTest.PassesOfASlowHomeShrinkToFreeSpaceBeforeWritesTimeOut` and
`TcpNetworkTest.SilenceTimeoutDoesNotExpireWhileThePeerAnswersPings`. The tester's script passes at time scale 5.
