# A truncated backup was restored as zeros

**Finder.** A model tester.

**Symptom.** A restore from a truncated file exited with 0, and later backups extended its chain.

**Cause.** Nothing verified a file, and QEMU reads bytes beyond the end of a file as zeros.

**Fix.** Each file gets an XXH3 checksum in `.checksums/`, saved before its rename. A restore verifies the whole chain
first. A backup verifies the files whose size or modification time has changed, and starts a new chain after a failure.
A file without a checksum, such as one of `d4f34c0`, must contain all its tables and clusters.

**Rejected or failed.** `qemu-img check` does not detect changed data. Rereading the whole chain in every backup would
make each incremental backup read as much as a full one.

**Cost.** A backup rereads its new file, and a restore reads its chain twice. A file that was edited on purpose needs
its checksum deleted.

**Test.** `tests/nbd/test_backup_faults.py`: `test_damaged_file_is_neither_restored_nor_extended`.
