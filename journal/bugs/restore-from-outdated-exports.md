# Nodes started on a restore that was older than their journals

**Found** by a model tester. A restore from the exports of an earlier stop succeeded, and the cluster served stale data.

**Cause.** A starting node ignored everything that it had journaled before the last restore.

**Fix.** Boot IDs are comparable across a restore. A node whose journal has a later boot than etcd stores `rollback`,
before it journals anything. A repeated restore gives the values of the refused store the lowest precedence, so it
recovers every write, with a [second fix for nodes that start first](repeated-restore-loses-writes.md).

The tester's script now ends with an exception: it polls `status` while it starts the nodes, and `status` fails with
`etcd was rolled back`. A copy that counts exactly that error as a refusal passes. The test below replaces the script;
it also requires the data after a second restore. Ending only the node would keep `status` working, but other nodes
could then serve the stale state.

**Cost.** One more read at each boot.

**Test.** `test_restore_from_outdated_journals_is_refused_and_can_be_repeated` fails at d4f34c0.
