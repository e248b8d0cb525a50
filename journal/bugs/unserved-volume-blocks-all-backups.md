# One volume that could get no snapshot left all volumes without a backup

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** `backup create healthy damaged` wrote no file while `damaged` waited for `accept-loss`. So did a volume with
64 snapshots.

**Cause.** `Backup::CreateSnapshots` returned the first error of any cut.

**Fix.** The command omits the volume that the refusal names, repeats the cut, and exits with 1 after the other backups.
A lack of space for a first snapshot store now names its volume too. After one timeout for a volume without a serving
manager, the command omits all such volumes. An error that names no volume still fails the command.

**Cost.** The other volumes wait for that timeout. The API has no field for the refused volume, so the command matches the
error message. An interrupted backup that has omitted a volume restarts with new snapshots instead of resuming.

**Test.** `test_refused_snapshot_fails_only_the_backup_of_its_volume` failed before the fix. The tester's script passes.
