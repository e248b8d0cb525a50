# A failed or interrupted `accept-loss` still gave up the newer home

**Finder.** A model tester, on real processes.

**Symptom.** The command waited for the only home with a lost write, and was interrupted or failed. When that home
booted without its files, or its repair delay passed, the volume served the older home. Logs that were restored
meanwhile were ignored.

**Cause.** The recovery consumed the consent before that wait, gave up an outdated home without one, and the leader
never withdrew it.

**Fix.** The recovery changes no home until the newest homes of all runs are confirmed, and tests the consent then. If
it was withdrawn or a log member has restarted, those streams are recovered again. An outdated home with the highest
watermark needs its own consent. The leader withdraws the consent of a volume that neither serves nor has a running
command.

**Cost.** A command that times out must be repeated. The withdrawal takes up to one plan interval, and needs a leader.

**Test.** `LogLossTest.NewerHomeThatReturnsEmptyNeedsItsOwnConsent`, `WithdrawnConsentKeepsTheNewerHome`,
`LogsThatReturnDuringTheWaitForAHomeAreUsed` and `VerifiedCopyTest.ConsentEndsWithItsCommandOrItsLeader`.
