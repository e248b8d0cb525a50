# An outage failed the writes of an unfinished clone

**Finder.** A model tester, on real processes of `679e0ca`. It was a regression of the fix of `shed-stalls-clone-writes`.

**Symptom.** With two of three nodes paused for `manager.request_timeout_seconds`, a write to an uncopied unit failed with `ENOSPC`.
The logs were under 1% full.

**Cause.** `CloneCopier::IsStalled` was true after a minute of any wait, also for the loggers or the origin.

**Fix.** It also requires that the logs or the backlog are 90% full, and that a stream accepts records or has full logs on running nodes.

**Cost.** A write waits without a bound for an unavailable origin.

**Test.** `CloneCopierTest.OutageOfAllLoggersRefusesNoWrite` and `OutageOfTheOriginRefusesNoWrite` failed before the fix.
`WriteFailsWithinItsTimeoutWhileTheCopyStalls` had used a missing origin; it now uses a full backlog, and `...WhileTheLogsAreFull` full logs.
