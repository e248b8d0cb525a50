# A second restore revived a discarded volume

**Found** by a model tester. The volume returned with lost log records, and `cluster up` failed.

**Cause.** Journals that the first restore lacked kept the records of the volume, and a discard superseded none of them.

**Fix.** A restore stores the IDs of its volumes. The next one omits an older volume that is not among them, if its
unlisted data has been discarded. Omitting every such volume would
prevent its recovery from journals that are found later. The restore also warns if `--missing-journal` names a node that
no source has a record of.

**Cost.** The new key `restored-volumes`.

**Test.** `test_second_restore_omits_a_discarded_volume` fails at d4f34c0.
