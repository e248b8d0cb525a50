# A backup of a refuted restore superseded a newer journal

**Finder.** A model tester, on real processes, in the fix of row B12.

**Symptom.** A restore omitted a node, which then refuted it. A second restore, with that node's journal and a backup of
the first, kept the old volume state.

**Cause.** `IsOutdatedRestore` compared only the nodes that the backup lists.

**Fix.** A backup of a restore that has not served is also outdated if it lacks the node of a journal with volumes.

**Cost.** None.

**Test.** `MetadataRollbackTest.BackupOfAnUnconfirmedRestoreSupersedesNoJournalOfAnOmittedNode`.
