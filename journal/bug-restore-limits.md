# Limits of the metadata recovery that stay open

The project's own documents stated these limits. Each needs faults in two racks, or an etcd that is deployed in one.

## A restore without the manager's journal can lack its latest commits

**Attempt.** Every commit of a manager waited for a second journal. 300 seeds passed, but
`VolumesServeWhileARackIsCutOff` then failed: all volumes stalled, against a bound of two thirds. The change was
undone, because a partition is an ordinary fault.

New streams, truncations, resizes, fences and revocations do wait for a second journal. No case is known in which
another commit decides over an acknowledged write, so no test shows a loss. The restore keeps its warning.

## Both logs count as reset if both of their nodes lack a journal

**Attempt.** The restore no longer marked the logs as reset. Intact logs then served, and 1,200 seeds passed. But with
both directories emptied, an acknowledged write read as zeros without any error. The missing journal has the only
record of the disk generations, and possibly of a reset. The change was undone: a refusal is better than a stale read.

**Test.** `test_intact_logs_survive_a_restore_without_the_journals_of_both_loggers` is expected to fail.

## A rollback of under 2 s is unnoticed while its participants are absent

**Attempt.** A cold start waited for all witnesses outside one rack, and no longer accepted a majority. That closes the
gap, and 600 seeds passed. But any two servers in different racks that fail to boot after a power cut then block every
volume, until they are repaired or declared destroyed. That is far likelier than a rollback of two etcd members by
under 2 s with the manager and both loggers absent, so the change was undone.

**Test.** `test_cold_start_waits_for_the_only_nodes_that_know_of_a_rollback` is expected to fail.

## One etcd member, or all in one rack

Damage to that rack rolls etcd back. [Running processes](bug-etcd-snapshot-under-running-cluster.md) now detect that,
as starting nodes did, so the gap above is what remains. The separation cannot be enforced: spindown does not know the
racks of etcd's hosts, and `cluster up` runs all members on one host.

## An etcd leader without locked memory can send a damaged page

etcd 3.4 reads a snapshot from its file mapping, and verifies nothing. Only `mlock` keeps the kernel from rereading a
page, and a process cannot raise its own hard limit. Without a flag, only members on loopback addresses run unlocked.
They share one machine, whose damage they cannot tolerate anyway. No fix was attempted.

## A restore does not notice a node that no source mentions

The sources then equal those of a cluster without that node, so no fix is possible. A volume that used the node would
mention it, and the node manages none until a second journal knows it.
