# BMCs that failed resets made a shed stop most nodes

**Finder.** A model tester; a regression of the fix of `shed-selects-dead-bmc`.

**Symptom.** With BMCs that answered readings but failed every reset, a shed of 10% stopped 6 of 8 nodes, and reads
hung.

**Cause.** Each overdue host got a substitute, which became overdue too.

**Fix.** `GetSubstituteLimit` allows a substitute for a single failed power-off. With several, each needs a shutdown
that has succeeded since the first failure. The policy no longer plans the boot of such a host, so its partners serve.
The command exits with 1 within two minutes, and names the BMC.

**Rejected or failed.** Refusing all power-offs after two failures would let two broken BMCs disable every later shed.

**Cost.** The nodes that the cap itself selects, and at most one more, still exit and cannot boot until their BMCs work.
If the only two selected servers have failing BMCs, the cap is not met.

**Test.** `FaultyBmcTest.CapTriesOneSubstitute*`. `CapReplacesSeveralFailingBmcsWhileOtherShutdownsSucceed` guards the
opposite error.
