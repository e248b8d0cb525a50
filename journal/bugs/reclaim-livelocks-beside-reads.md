# Reclaim livelocks beside client reads

**Finder.** A model tester, on real processes.

**Symptom.** With 24 volumes on three disks that served random reads, no reclaim pass ended, and every write failed with
`ENOSPC`.

**Cause.** A batch had a fixed timeout, whatever else used its disk. The node finished the abandoned request, and the
retry repeated it. Refusals by a full write queue, and timeouts of source reads, also failed the whole pass.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost. A batch that a full queue refuses is resent without a
bound, and without a new read. A pass becomes urgent between its batches. At ten times the queue depths, writes still
failed: saturating reads left urgent reclaim 30 commands per second and a background batch 6, and a pass frees nothing
before its end. Once reads are 256 commands ahead, urgent work and reclaim requests older than 30 s now get half of the
commands. Passes shrink so that those of all runs take two minutes. While writes are delayed, a pass that takes twice
its planned time is interrupted, and later passes skip what it wrote.

**Rejected or failed.** Request IDs would need a table and a feature level in each handler. The transport already knows
that a call on a live connection is in progress. With that share for all background reads after 30 s, a read in
`ClonesServeWhileTheirOriginIsRead` took 19 s.

**Cost.** One ping for each half timeout of a silent connection; no format change. A handler that never answers now
blocks its caller until the peer fails. Reads of a saturated disk lose up to half of its commands; in the tenfold run
they lost 5%. The pass of a replacement is not interrupted. A pass, a migration or a catch-up still restarts after a
real failure. While urgent reclaim has its share, other background work can wait five minutes.

**Test.** `OverloadTest.SlowBatchOfSmallTrimsIsSentOnce`,
`OverloadTest.PassesOfASlowHomeShrinkToFreeSpaceBeforeWritesTimeOut` and
`TcpNetworkTest.SilenceTimeoutDoesNotExpireWhileThePeerAnswersPings`. The tester's script passes at time scale 5. With
ten times its queue depths it had `ENOSPC` after 7,736 writes, and now completes 96,348 without an error.
`SaturatedDiskTest` and `OverloadTest.LongPassIsInterruptedForWaitingWritesAndKeepsItsProgress` cover that part. Every
case of `OverloadTest` fails with its own fix disabled. The script also passes with 240 volumes.
