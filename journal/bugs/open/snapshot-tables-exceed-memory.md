# Snapshot tables load without memory admission

**Finder.** A model's design review.

**Symptom.** A node that becomes the manager of several volumes with large snapshot tables exceeds `node.memory_size`.

**Cause.** `SnapshotStore::ReserveUnits` bounds the growth of a table. `LoadTable` charges each group, but never waits for memory.

**Status.** Open; no fix attempted. A loaded table is never evicted, so a load that waited would block its volume's reclaim and pin
shared logs. A fix needs eviction, or managers that are placed by the sizes of their tables.

**Test.** `src/manager/snapshot/snapshot_store_test.cc`: `LoadStaysWithinTheMemorySize` is expected to fail. A `MemoryCharge` represents
the other tables.
