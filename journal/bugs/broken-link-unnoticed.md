# A manager waits for a journal behind an unreported broken link

**Finder.** The simulation, seed 16106066.

**Symptom.** A manager whose node reached no other node never served, and was not replaced.

**Cause.** For a volume with a snapshot store, its first call replicates the `VolumeRecord`, and `LinkMonitor` did not
sample those calls.

**Fix.** `JournalReplicator` uses the monitored network.

**Cost.** None known.

**Test.** `ClusterOverloadTest.ManagerThatWaitsForAJournalReportsItsBrokenLinks`. It was not reproduced on real
processes.
