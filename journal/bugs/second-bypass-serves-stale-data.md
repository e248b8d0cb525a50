# A failover after a second bypass allowed stale reads

**Finder.** A model tester, in the test of the fix of `erased-incomplete-home-blocks-repair`. No release has the bug.

**Symptom.** The manager crashed directly after it had stored the second bypass of a run. With a bad sector in the readable
home and the replacements down, the first bypassed home then supplied stale data.

**Cause.** The commit of a bypass or a drop raises the lowest stored watermark before the manager raises its own. It stored the
`unchanged_ranges` of the other bypassed homes without removing the writes in between, which the next manager does not recover.

**Fix.** That commit removes the ranges of all pending data from every bypassed home of the run.

**Test.** `ReplacementTest.FailoverAfterTheCommitOfASecondBypassCausesNoStaleRead`.
