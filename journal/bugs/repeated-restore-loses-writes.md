# A repeated restore lost writes

**Finder.** A model tester, after the fix of `restore-from-outdated-exports`.

**Symptom.** After a restore from outdated exports, a majority of nodes that had not run since the export started first,
and served old data. Another node then reported the rollback. The repeated restore exited with 0, and reads still
returned old data.

**Cause.** That majority opened the history gate, and journaled the outdated states with the new generation, which
superseded the newer ones.

**Fix.** A restore stores the boot ID of each node whose journal it used, and the gate stays closed until each has
registered a later boot. Nodes still read some keys meanwhile, such as the deleted volumes. They journal those with the
lowest precedence until they have a checkpoint of the new generation. A backup of a store that never served is demoted
even if a journal has its generation, which two restores from the same exports cause.

**Rejected or failed.** Demoting a whole generation in the next restore was not built: the majority would still serve
stale data first, and could acknowledge writes that the demotion drops.

A first version missed a checkpoint during its append, so a manager's reads were not journaled and its recovery hung.
The fault simulation found that; `MetadataJournalTest.ReadAfterARestoreIsJournaledFromTheAdditionOfACheckpoint` covers it.

**Cost.** After a restore, every unflagged node must boot once before any volume serves. `witnesses` has two more
fields; a controller of `d4f34c0` ignores them.

**Test.** `MetadataRollbackTest.OutdatedRestoreDoesNotServeWithAMajorityAndCanBeRepeated`,
`BackupOfAnOutdatedRestoreSupersedesNoJournalOfItsGeneration` and `RestoreWaitsOnlyForOneBootOfEachNode`.
