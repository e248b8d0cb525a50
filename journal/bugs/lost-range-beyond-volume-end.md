# A range beyond the volume's end was marked as lost

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** A volume whose size is no multiple of `disk.extent_size` lost both homes. After `accept-loss` and an
overwrite of every byte it still showed no copy and blocked `node rolling-restart`. After a resize, reads of the added
range failed with `EIO`.

**Cause.** The allocation map, the last run and the last checksum unit extend beyond the volume's size. A rebuild or a
repair read that part, found no copy, and marked it as lost. No write could reach it.

**Fix.** The read planner supplies zeros for unlogged client offsets from the volume's size on, as for unallocated ones.
`RunTable::MarkLost` clips a range that crosses the end, and `RunTable::LoadState` clips the stored ranges.

**Cost.** None. A stored range that a resize has included before a fixed manager loads it stays lost until it is
overwritten or trimmed.

**Test.** The six cases of `VolumeEndTest` failed before the fix. The tester's script passes.
