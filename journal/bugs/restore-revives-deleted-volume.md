# A restore revived a volume that had just been deleted

**Found** by the simulation (seeds 61016314 and 65617763). The volume returned without data if its nodes had been erased
meanwhile.

**Cause.** Only the nodes of the volume journaled the deletion, after the command had returned.

**Fix.** `volume delete` [sends the record of the deletion to two journals](restore-undoes-revocation.md) before it
returns. It still succeeds without two running nodes.

**Cost.** One round of journal writes for each deletion.

**Test.** `ConfirmedDeletionSurvivesAnImmediateLossOfTheStore` fails with the distribution disabled.
