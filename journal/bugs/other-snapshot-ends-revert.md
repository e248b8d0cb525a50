# The deletion of another snapshot accepted a partial revert

**Finder.** A model, from a tester's observation that a revert refuses the deletion of another snapshot. Shown in virtual time only.

**Symptom.** Two snapshots had no write between them, and both were lost during a revert to one. After the deletion of the other,
as by a rotation, the volume served its partly reverted contents.

**Cause.** A `RevertIntent` has only a version, and `DeleteSnapshot` ended it with the first snapshot of that version.

**Fix.** The intent ends with the last snapshot of its version.

**Cost.** The operator must delete all of them. A running revert or clone still refuses the deletion of each; to tell them apart, the
stored records would need the snapshot's name.

**Test.** `SnapshotFaultTest.DeletionOfAnotherSnapshotOfItsVersionAcceptsNoPartialRevert` failed before the fix.
