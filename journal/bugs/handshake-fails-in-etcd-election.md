# An etcd election failed a handshake

**Finder.** A model tester.

**Symptom.** `nbdinfo --map` of a snapshot failed in 3 of 10 pauses of the etcd leader.

**Cause.** Only the name lookups of a handshake were retried.

**Fix.** `RetryLookup` also covers the export list, the metadata contexts, the grant and the opening of a snapshot.

**Cost.** Without etcd, these options fail after three timeouts instead of one.

**Test.** `ExportDirectoryTest.HandshakeSurvivesTheFailureOfAnyRead`.
