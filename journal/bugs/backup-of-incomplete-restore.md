# A half-restored volume became the newest backup

**Finder.** A model tester.

**Symptom.** A restore was killed, and a scheduled backup ran before the operator deleted the volume. The repeated
restore then returned mostly zeros, with exit code 0.

**Cause.** Nothing distinguished the unfinished volume from a complete one.

**Fix.** The restore creates its volume with `is_restoring`, and clears that after the copy. Such a volume gets no
snapshot.

**Rejected or failed.** A marker in the backup directory would need write access to it, and would not protect other
directories.

**Cost.** A new field of `VolumeRecord` and of the API, so `backup restore` needs an upgraded controller. Clients can still connect to it.

**Test.** `tests/nbd/test_backup_faults.py`: `test_incomplete_restore_is_not_backed_up`.
