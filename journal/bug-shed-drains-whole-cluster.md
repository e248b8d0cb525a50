# BMCs that fail resets make a shed stop most nodes

**Finder.** A model tester; a regression of the fix of `shed-selects-dead-bmc`.

**Symptom.** With BMCs that answer readings but fail every reset, a shed of 10% stopped 6 of 8 nodes, and reads hung.

**Cause.** Each overdue host gets a substitute, which becomes overdue too.

**Fix.** Open. A bound on the substitutes was drafted, but not completed. The earlier fix stays, because one dead BMC is
likelier than this.

**Test.** None yet.
