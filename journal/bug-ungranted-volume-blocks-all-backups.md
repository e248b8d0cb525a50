# One volume without a grant fails the backup of the others

**Finder.** A model tester, on real processes.

**Symptom.** `backup create` exited with 1, and wrote no file for the granted volume either.

**Cause.** From the code: `CopyDisks` continues only after `kCorrupt`.

**Fix.** Open; none was tried. Suggested: continue after every error that concerns one volume.

**Test.** None.
