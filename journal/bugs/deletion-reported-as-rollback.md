# A volume's deletion was reported as a rollback of etcd

**Finder.** A model tester, in the fix of `etcd-snapshot-under-running-cluster`.

**Symptom.** A manager reread the connection list of a deleted volume, and recorded a rollback. Every node exited.

**Cause.** Any journaled key that etcd lacked counted as evidence, except under three prefixes.

**Fix.** A missing key is evidence only if no transaction deletes such keys, or its volume ID was never issued.

**Cost.** Other missing keys are left to the other checks of the history.

**Test.** `MetadataJournalTest.MissingKeyIsARollbackOnlyIfItIsNeverDeleted`.
