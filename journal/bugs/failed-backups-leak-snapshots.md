# Failed backups leaked snapshots

**Finder.** A model tester.

**Symptom.** After 63 failed backups of 33 volumes, the first 32 had the maximum of 64 snapshots.

**Cause.** Old snapshots were deleted only after a success.

**Fix.** Before a new cut, the backup deletes the directory's snapshots, except that of each volume's last file. A
missing volume therefore also fails the command before the first cut.

**Cost.** One more listing for each volume.

**Test.** `tests/nbd/test_backup_faults.py`: `test_failed_backups_leave_at_most_one_snapshot`.
