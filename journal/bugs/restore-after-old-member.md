# Nodes journaled a store from before a restore as current

**Found** by a model tester. After etcd returned to its state from before a restore, the next restore lost every write
since the first, with exit code 0.

**Cause.** A node read the restore generation once, and labelled every later value with it. The old store had higher
revisions, so its values superseded the true ones in the journal.

**Fix.** `HistoryGuard` wraps the store of every node, controller and gateway. Each read includes the keys `cluster-id`,
`restore`, `leader`, `renewal` and `rollback` in one etcd transaction, and each commit compares them. After a mismatch
no operation succeeds, and the process stores `rollback` if the store is an earlier one. Nodes and gateways then exit. A
controller discards its state instead, because commands learn of the rollback from it. An empty store only blocks: a
restarted controller would write to it, and the restore would refuse it.

That also covers the instances of a model's design review: the garbage collector, a manager's reload of its record, the
leader's caches and history gate, a boot after a disk's recovery, and a gateway that took a key of an empty store for
deleted. `restore` now has a random ID, which tells two restores from the same sources apart.

**Cost.** Five more keys in each read, one more read after a conflict or a list and in a confirmed read, and one
repeated commit in each process after an election. It was not measured. Reads are now read-only transactions, which etcd
3.4 may refuse while a database exceeds its quota; `test_etcd_quota.py` passes.

**Tests.** `RunningNodesJournalNothingFromBeforeARestore` and three cases of `HistoryGuardTest` fail with the checks
disabled.

The finding's script opens 200 connections and then writes through each in turn, which the fix of
`resend-on-older-connection` refuses. A model tester's copy that opens each connection on demand passes.
