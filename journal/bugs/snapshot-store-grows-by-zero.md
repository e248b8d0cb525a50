# A degraded cluster grew a snapshot store by runs of length 0

**Finder.** A model tester, on real processes.

**Symptom.** With one of three homes down, writes failed with `ENOSPC` at 256 MiB of snapshot data, and the leader
committed 620 empty runs in 35 s.

**Cause.** The step was bounded by the setting `disk.capacity`, whose default 0 stands for the profile's capacity. Every
test set it.

**Fix.** The bound derives from the largest home capacity that a node has registered, and is at least one extent. No other
code reads the unresolved setting.

**Cost.** None. Empty runs that were already committed stay in the record.

**Test.** `SnapshotGrowthTest.StoreGrowsWithTheDefaultDiskCapacityWhileHomesAreDown`.
