# A complete restore kept its mark

**Finder.** A model tester, in the fix of `backup-of-incomplete-restore`.

**Symptom.** If no controller answered for 30 s at the end of the copy, the volume kept `is_restoring`. Every backup
that named it then failed for all its volumes.

**Cause.** The request that clears the mark had the usual retry limit, and one refused snapshot failed the whole cut.

**Fix.** The restore retries until a controller answers. A backup omits a marked volume, copies the others, and exits
with 1.

**Cost.** After a kill in that wait, the restore must be repeated, or the mark cleared with `PATCH /v1/volumes/{name}`.

**Test.** `tests/nbd/test_backup_faults.py`: `test_restore_outlasts_an_outage_of_the_controllers` and
`test_incomplete_restore_is_not_backed_up`.
