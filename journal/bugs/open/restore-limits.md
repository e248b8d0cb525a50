# Limits of the metadata recovery

A model wrote these limits into the project's documents instead of fixing them. Each needs faults in two racks, or an
etcd that is deployed in one. The Python tests are in `tests/cluster/test_restore_limits.py`.

## A restore without the manager's journal can lack its latest commits: fixed where a client can tell

**Failed attempt.** Every commit of a manager waited for a second journal. `VolumesServeWhileARackIsCutOff` then failed:
all volumes stalled. The change was undone, because a partition is an ordinary fault.

**Second attempt.** A model went through the kinds of commit, by reading:

| Commit | If only the manager has journaled it |
| --- | --- |
| A new stream, and the seals before it | No write of the stream is acknowledged yet. |
| A start index, a watermark or a dropped home | Nothing is erased yet: a node journals the state before it truncates or collects. |
| A committed index | The next recovery finds the same records as a tail. |
| A new or completed home | The homes and logs that the earlier state lists still exist. |
| The end of a recovery that has re-logged a record | **A read can have returned that unacknowledged record.** If its original was only on the manager's node, a restore without that node brought the older data back. |

**Fix.** Such a recovery waits for a second journal before it serves. It has just written to a second node, so one is
reachable. The peer now confirms the whole frame, and not only the `VolumeRecord`. The restore keeps its warning, which
matters if the flags cover two racks.

**Cost.** One round trip and one journal sync in a failover that re-logs; 2 s more if three selected peers are silent.

**Test.** `StateReplicationTest.RecoveryThatHasReloggedARecordWaitsForASecondJournal`.

## A rollback is unnoticed while its participants are absent: fixed

The documents limited this to a rollback of 2 s. That was wrong: if most nodes crash and the others continue, the
crashed majority confirmed a rollback of any length.

**Rejected.** A rule for each volume, which waits for its stored manager and loggers, is not exact: the lost commits
can have named another manager and other loggers.

**Fix.** The missing witnesses that are stored as running must be in one rack. An earlier version of this rule was undone
for its cost; it now has an override, `controller.allow_majority_cold_start`. Witnesses that are off after an emergency, or
in maintenance, still need only a majority, so that a cluster can start under a cap. The leader also no longer waits 1 s between
updates of the list, during which a new node could take writes without being a witness. `status` now names the missing
nodes, as documented; it had only said that the volume waits for a manager.

**Cost.** Two servers in different racks that fail to boot after a power cut block every volume, until an operator
starts or removes them, or sets the override.

**Test.** `test_cold_start_waits_for_the_only_nodes_that_know_of_a_rollback`, `MetadataRollbackTest.SettingLetsAMajorityServeOnce`
and `MetadataRollbackTest.MajorityDoesNotServeARollbackThatOnlyTheAbsentNodesKnow`.

**One absent rack.** Take a power cut that destroys rack A. Take also a power cut after which
only A starts and takes writes; etcd is then rolled back to the cut, and everything but A starts. Every running machine
has the same state in both cases, so no rule serves in the first and waits in the second. The first case does not have to
serve by itself, though: only an operator declares a machine destroyed. A cold start therefore waits while every witness of a labelled
rack is missing, until one starts, they are removed, or the override is set. If the rack had a single witness, any of its nodes
suffices, so that one dead server of a mostly unpowered rack blocks nothing.

The override used to stay set, and waived the rule for every later cold start. The leader now stores `false` before it opens
the gate. Resetting it afterwards was rejected: a failover in between confirms the history by a heartbeat, and would never reset it.

**Test.** `test_cold_start_waits_for_a_rack_that_has_served_alone_since_a_rollback`, `MetadataRollbackTest.ColdStartWithout*`,
`OneAbsentWitnessIsNoAbsentRack` and `SettingLetsAMajorityServeOnce`. They replace `ColdStartWithoutOneOfTwoRacksServesAfterOneSpinUp`,
which expected the earlier rule.

**Remainder.** Servers that were off or had failed in the rolled-back store can have served alone, after all nodes that ran then had
crashed. Closing that means waiting for every node at each cold start. It needs damage to etcd in two racks, which exceeds the fault model.

## One etcd member, or all in one rack: one member is refused

Damage to that rack rolls etcd back, so the open case above needs only one damaged rack.

**Fix.** `daemon etcd` refuses to bootstrap a single member beyond loopback without `--allow-single-member`. Existing
members still start. Racks cannot be checked: an address does not reveal one, and etcd's hosts have no label.

**Test.** `EtcdMemberTest.BootstrapOfASingleMemberNeedsAFlag`.

## Both logs count as reset if both of their nodes lack a journal: no fix is possible

**Failed attempt.** The restore no longer marked the logs as reset. With both directories emptied, an acknowledged write
then read as zeros without any error.

**Proof.** In one execution a stream takes write 1, and etcd and both loggers' journals are lost. In another it also takes
write 2, which needs no commit, and both loggers are rolled back to write 1. The flags are documented for both. All sources
and disks are equal, so serving the first returns stale data in the second. Copying the disk generations to other
journals would not help, because both writes can be in one generation. Only the operator knows, and `accept-loss` loses
nothing in the first execution.

**Test.** `test_accept_loss_keeps_the_intact_logs_of_loggers_without_journals` passes.
`test_intact_logs_survive_a_restore_without_the_journals_of_both_loggers` is expected to fail.

## A restore does not notice a node that no source mentions: the node now does

The sources then equal those of a cluster without that node, so the restore cannot notice it. A node manages no volume
until a second journal knows it, so an acknowledged write is affected only if that journal is missing too.

**Fix.** An omitted node whose journal has records of a volume stops a restore that has not served yet, which can then
be repeated with that journal. If it starts later, its data is kept as unlisted, as before.

**Test.** `MetadataJournalTest.OmittedNodeWithAVolumeRefutesARestoreUntilThatHasServed`.

## An etcd leader without locked memory can send a damaged page: open on loopback

etcd 3.4 reads a snapshot from its file mapping, and verifies nothing. Beyond loopback a member refuses a low
`RLIMIT_MEMLOCK` without a flag. A model reproduced the bug on real etcd: pause a follower for 8,000 entries, revert a page
of the leader's database, and resume the follower, which then serves the old value.

**Failed attempt.** Commit `7aef358`, reverted in the next one, has that test. It puts a proxy before the client port of a member without
locked memory, which withholds responses until a received snapshot is verified. The damage no longer spread. But one of its
three tests did not finish, and one run replaced a member seven times. Every unprivileged `cluster up` would have depended on it.

These options were compared by reasoning:

| Option | Assessment |
| --- | --- |
| Refuse there too, or stop when `mlock` fails | An unprivileged `cluster up` has 8 MiB, and cannot raise its hard limit. A loaded database reaches 21 MB, so the quick start would fail. |
| Watch for evicted pages, or for a received snapshot, and verify again | The member serves between two polls, so this only narrows the gap. |

Members on loopback share one machine, so damage to it is already damage to all three.
`test_etcd_member_on_loopback_does_not_run_with_unlocked_memory` is expected to fail.
