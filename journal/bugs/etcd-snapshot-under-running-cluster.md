# A running cluster served from a restored etcd snapshot

**Found** by a model tester. After `etcdctl snapshot restore` and writes of another application, 8 MiB of acknowledged
writes read as zeros.

**Cause.** A running process noticed only a decrease of the revision of the whole store.

**Fix.** The [`HistoryGuard`](restore-after-old-member.md) requires at least the renewal that the process had seen
before it sent the request. Equality would fail, because renewals overlap. A new term stores where the previous one
ended, so it hides nothing. For a snapshot that is newer than that renewal, a node also compares each value with its
journal, and confirms a lower revision with a second read before it reports a rollback.

**Cost.** A snapshot restore stops the cluster even if only renewals were lost.

**Tests.** `RunningClusterStopsOnASnapshotOfItsTermWithARaisedRevision` and
`ValueOlderThanTheJournaledOneEndsTheUseOfTheStore` fail with the checks disabled.
