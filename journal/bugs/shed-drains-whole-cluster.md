# BMCs that failed resets made a shed stop most nodes

**Finder.** A model tester; a regression of the fix of `shed-selects-dead-bmc`.

**Symptom.** With BMCs that answered readings but failed every reset, a shed of 10% stopped 6 of 8 nodes, and reads
hung.

**Cause.** Each overdue host got a substitute, which became overdue too.

**Fix.** `GetSubstituteLimit` allows one trial substitute, and another for each shutdown that has succeeded since the
first failure. A new leader derives the earlier substitutes from the powered hosts. The policy no longer plans the boot
of such a host, so its partners serve. If the cap is not met, the command exits with 1 and names the BMC.

**Rejected or failed.** Refusing all power-offs after two failures would let two broken BMCs disable every later shed.
A model tester found two bugs in the first fix. It allowed no trial after two failures
(`two-failing-bmcs-disable-shed`). It also counted only the shutdowns of the current term, so a new leader planned boots
that the cap never admitted, and reads hung (`new-leader-forgets-substitutes`). Limiting the plan to the running nodes
was rejected, because each failed exchange would then stop another node.

**Cost.** The nodes that the cap itself selects, and one more, still exit and cannot boot until their BMCs work. If all
of those BMCs fail, the cap is not met. If any server is off, each new leader can make one more trial.

**Test.** `SubstituteTest` covers 0 to 10 failing BMCs and sheds of 1 to 3 servers, before and after a leader change.
See also `FaultyBmcTest.CapTriesOneSubstitute*`.
