# A repeated restore can lose writes

**Finder.** A model tester, after the fix of `restore-from-outdated-exports`.

**Symptom.** After a restore from outdated exports, a majority of nodes that had not run since the export started first.
Another node then reported the rollback. The repeated restore exited with 0, and reads returned old data.

**Cause.** That majority opens the history gate and journals the outdated states with the new generation.
`IsOutdatedRestore` demotes only backups, so those states supersede the newer ones.

**Fix.** Open; none was attempted. The restore could store every node's boot ID in a journaled key, so that a later one
can demote the whole generation. The gate after a restore could wait for every node without a flag.

**Test.** None yet.
