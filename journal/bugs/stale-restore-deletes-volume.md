# A paused restore deleted another volume of its name

**Finder.** A model tester.

**Symptom.** The operator deleted the volume of a paused restore and repeated the restore. The first one then resumed,
failed, and deleted the new volume.

**Cause.** The cleanup deleted by name, with `force`. The connection was by name too.

**Fix.** The connection and the deletion compare the volume's ID. The deletion is forced only if the restore's own
connection is the only one listed, as after the death of its gateway, and there is no snapshot.

**Cost.** A failed restore keeps a volume that somebody else already uses, and says so.

**Test.** `tests/nbd/test_backup_faults.py`: `test_stale_restore_leaves_a_new_volume_of_its_name` and
`test_restore_deletes_its_volume_if_the_gateway_dies`.
