# A stopping manager wrote to freed memory

**Finder.** The fault simulation under AddressSanitizer: seed 48 at `5c7f0a8`.

**Symptom.** When a manager ended while a reclaim waited for a unit to be preserved, the cancelled task decremented
counters of the freed `Preserver`.

**Cause.** `VolumeManager` destroyed `snapshots_` before the members whose tasks call it.

**Fix.** `snapshots_` is declared before those members. With only this change, the seed passes at `5c7f0a8`.

**Cost.** None.

**Test.** `ManagerStopTest.ReclaimThatAwaitsAPreservationIsCancelled`, which needs a memory checker. With the earlier order
of the members, Valgrind reports the invalid access.
