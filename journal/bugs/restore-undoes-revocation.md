# A restore gave a revoked client its access back

**Found** by a model tester. The restore lacked the manager's journal, which was the only one with the revocation.

**Cause.** Only a manager replicated the record of its volume, and only for a fence, a resize or a snapshot.

**Fix.** After each update of a volume, the leader's `JournalDistributor` sends its records to up to four running nodes,
and waits for two in different racks, if two racks run. It needs no manager, so it also works during a recovery.

**Cost.** Four reads and one round of journal writes for each command. Without two confirmations, `volume revoke` fails
although the revocation is in effect.

**Test.** `test_revocation_survives_a_restore_without_the_journal_of_the_manager` fails at d4f34c0.
