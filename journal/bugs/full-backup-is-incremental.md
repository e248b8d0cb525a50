# `--full` succeeded with an incremental file

**Finder.** A model tester.

**Symptom.** After a backup was killed between two renames, `--full` printed an incremental file. The documented cleanup
then destroyed its backing files.

**Cause.** A resumed backup accepted the last file by its snapshot name alone.

**Fix.** That file counts as complete only if its chain is intact and, with `--full`, has one file. Otherwise the same
snapshot is copied again into a full file.

**Cost.** None.

**Test.** `tests/nbd/test_backup_faults.py`: `test_full_backup_does_not_resume_with_an_incremental_file`.
