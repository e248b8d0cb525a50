# A refused trim keeps its pending units

**Finder.** A model's design review.

**Symptom.** A trim that waited for homes that were off, and failed with `ENOSPC`, still takes snapshot space for its whole range.

**Cause.** `Preserver::AdmitWrite` makes the units pending before the trim waits for them, and `WritePath::RefuseUnsentWrites` does not
undo that. They are preserved later, and the dirty bitmap lists them.

**Status.** Open; no fix attempted. The table does not record which write made a unit pending. Erasing the unit of an uncommitted
write would corrupt the snapshot.

**Test.** `src/manager/snapshot/open_snapshot_bugs_test.cc`: `RefusedTrimTakesNoSnapshotSpace` is expected to fail.
