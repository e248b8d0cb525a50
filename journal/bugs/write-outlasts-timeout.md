# A write outlasts its timeout tenfold

**Finder.** The simulation of `long-cap`, analysed by a model.

**Symptom.** A write waited 6,197 s against a timeout of 600 s.

**Cause.** Inferred: each write of a chain of overlapping ones queued again for the connection's 4,096 slots, behind
later writes.

**Fix.** Writes get their slots in the order of their issue times.

**Cost.** With over 4,096 writes outstanding on one connection, a write can still exceed the timeout while it waits for
a free slot. `slow-recovery-after-cap.md` has a second cause, and the result of `long-cap`.

**Test.** `VolumeClientTest.WriteThatAwaitedAnOverlappingOnePrecedesLaterWrites`.
