# One volume without a grant failed the backup of the others

**Finder.** A model tester, on real processes.

**Symptom.** `backup create` exited with 1, and wrote no file for the granted volume either. Neither did it if one volume did not exist.
The refused snapshot of a volume named `volume` also omitted one named `has`.

**Cause.** `CopyDisks` continued only after `kCorrupt`, and the first request for a missing volume ended the command. The refused volume was
the first one whose name followed any "volume " in the error message.

**Fix.** The command omits a volume that does not exist, or whose first NBD connection is refused, and exits with 1 after the other backups.
Only the first "volume " of a refusal counts.

**Cost.** A gateway gives the same refusal when it cannot reach etcd. A volume whose first connection meets such an outage gets its next backup from
a new snapshot. A refusal after a successful connection still fails the whole command, so that a repetition resumes it.

**Test.** `test_volume_without_a_grant_fails_only_its_own_backup`, `test_missing_volume_fails_only_its_own_backup` and
`test_refusal_is_not_attributed_to_a_later_word_of_its_message` failed before the fix.
