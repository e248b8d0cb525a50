# A refused trim keeps its pending units

**Finder.** A model's design review.

**Symptom.** A trim that waited for homes that were off, and failed with `ENOSPC`, still took snapshot space for its whole range.

**Cause.** `Preserver::AdmitWrite` makes the units pending before the trim waits for them, and `WritePath::RefuseUnsentWrites` did not
undo that. They were preserved later, and the dirty bitmap listed them.

**Fix.** A refusal releases the pending units of its range that have neither a committed nor a sent write. A write that still waits
reserves its units again at its next admission. The release waits for the end of a revert.

**Cost.** Units that were preserved while the trim waited keep their slots.

**Test.** `src/manager/snapshot/preserver_test.cc`.
