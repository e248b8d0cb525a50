# With 1 TiB of snapshot data, one failover starts an endless series

**Finder.** A model tester.

**Symptom.** A 1 TiB volume with a snapshot was trimmed completely in random order, and its manager was killed once.
Each new manager was declared failed after 2 to 5 s, and a snapshot read had no reply after 90 s. A rolling restart had
the same effect. Deleting the snapshot ended it.

**Cause.** `SnapshotStore::LoadGroups` indexes all 16.8 million entries without suspending. That takes 3 to 8 s of CPU
time without a heartbeat, against a failure timeout of 1.75 s.

**Status.** Open; no fix attempted.

**Test.** None. The symptom depends on CPU time exceeding `controller.failure_timeout_ms`. With a smaller table and
timeout, a fast host would pass, and a slow host would declare nodes failed without the bug.
