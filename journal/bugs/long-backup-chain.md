# Backups succeeded on a chain that a restore could not read

**Finder.** A model tester.

**Symptom.** `qemu-img convert` ended with SIGSEGV on chains of about 1,100 files.

**Cause.** A chain had no bound, and QEMU recurses through the backing files.

**Fix.** The restore opens one file at a time, newest first, and copies what no newer file defines, so existing long
chains restore too. A backup starts a new chain after 500 files, which QEMU's own tools can still read.

**Cost.** One full backup in 500. A restore starts one `qemu-nbd` for each file.

**Test.** `tests/nbd/test_backup_faults.py`: `test_long_chain_is_restored_but_not_extended`.
