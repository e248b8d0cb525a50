# An interrupted accept-loss abandoned a later loss

**Finder.** A model tester, on real processes. A model's design review found the same for graceful restarts.

**Symptom.** Loggers that started on empty directories after the command had been interrupted were abandoned, and reads
were stale. An interrupted graceful restart could reset its server 20 minutes later.

**Cause.** The leader's operation outlived its client, and abandoned whatever was reported while it waited.

**Fix.** `LossConsent` copies the node records at the request, and refuses a loss on a node that has since booted or
been declared destroyed. Both operations also test their HTTP connection after each wait, and end if it is closed. No
coroutine is cancelled, so no commit is cut short.

**Cost.** A command that precedes the boot of an affected node must be repeated. A client whose host vanishes is not
noticed.

**Test.** `VerifiedCopyTest.AcceptLossRefusesALossOfALaterBoot`, `CancelledAcceptLossGivesUpNothing`,
`CancelledGracefulRestartResetsNoServer`, `CancelledRestartDoesNotEndItsRepetition` and
`HttpTest.ClosedConnectionCancelsItsRequest`.
