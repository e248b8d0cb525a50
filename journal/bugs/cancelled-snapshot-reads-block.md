# The snapshot reads of a disconnected client block later ones

**Finder.** A model tester.

**Symptom.** After `nbdcopy` was killed beside client reads, a 4 KiB read of its snapshot took 116 s.

**Cause.** `SnapshotReader::Read` executed every queued request.

**Fix.** It refuses a request that has queued for 2 s. A gateway or clone resends it with its age, by which the queue is
ordered.

**Cost.** `ReadSnapshotRequest` has a new field. The 16 MiB that have started still run.

**Test.** `src/simulator/cluster/snapshot_load_test.cc`: `CancelledReadsDoNotBlockALaterOne`.
