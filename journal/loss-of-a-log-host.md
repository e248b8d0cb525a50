# The loss of a log host, and the cold start

## Where a failover's time goes

On 600 nodes, a machine with six nodes and 385 managers stopped silently. From the leader's log and the clients' records:

| Seconds after the stop | Phase |
| --- | --- |
| 1.5 to 1.8 | Detection, by `controller.failure_timeout_ms` |
| 1.8 to 2.6 | Assignment: consecutive transactions of up to 122 epochs, each after a read, at about 0.3 s each |
| Below 4 | The slowest write. 105 writes took over 3 s. |
| Up to 13 | The slowest reads. That is the time of a spin-up; their volumes were not identified. |

The hard case is local: `benchmarks.metadata_load` with 45 nodes and 13,000 volumes on four cores, changed to kill a node that has 770 to 870 managers and
is in the one log group of all volumes. Each row is one run, on a host with a load average of 90 to 180.

| Build | 50% / all, s | CPU seconds of etcd; of the nodes |
| --- | --- | --- |
| Before | 9.8 / 12.5 | 16.5; 24.7 |
| Deferred seals, epochs written without a read, spaced reports | 10.6 / 11.4, and 9.1 / 10.9 | 15.3; 21.6, and 15.3; 20.7 |
| Also the intact pair | 9.4 / 10.2 | 12.9; 20.1 |
| Also the deferral of a dissolved pair, and one commit for all new streams | 8.9 / 9.2 | 11.3; 18.8 |

Before, the failure was detected after 0.7 s, and 35,000 commits of other volumes followed. The second transaction of the assignment took 5 s among them.

| Finding | Change |
| --- | --- |
| The seals and new streams of all volumes reach etcd before the failovers | A volume with another ready stream defers that commit by 2 to 6 s. Unlike [the reverted version](nodes-at-scale.md#what-failed), it seals and re-logs at once. |
| The planner paired the three remaining disks anew, so each volume replaced its working stream too | The intact pair stays, as the first |
| With three racks, the group's third pair is dissolved too. That seal ended the deferral for 60% of the volumes, which is why the second row gained so little. | It waits too |
| Under load, the second new stream missed the batch of 50 ms, and took a second commit | A deferred opening waits for all its pairs |
| Every node reads the deletions at the moment of a failure | They read 10 ms apart |
| A node with 900 managers can build a report of 22 ms every 20 ms | 250 µs for each volume between the reports of events |

The deferral has a cost: for up to 6 s longer, a recovery needs the lost stream's other member.

**The target of 3 s is missed here.** The work is still 33 CPU seconds, or 8.4 s of the four cores, and a recovery takes a median of 5 s beside the re-logging of
13,000 volumes. Ordering the commits cannot help while the processes share their cores. With a machine for each node the floor is the 1.75 s of the detection; the rest
must be measured there.

## Cold start

The same cluster, before these changes: 37.7 s.

| Seconds | Phase |
| --- | --- |
| 0 to 15 | etcd. Each member checks its files for 1 s, the three start in the order of their logs at 2 s each, compare hashes, and restart. |
| 15 to 19 | Nodes register, and the leader loads |
| 19 to 38 | Recoveries, at 700 a second with busy cores: 27,000 commits, and about 120,000 read keys, of which recoveries need 39,000 |

Most other reads are the first garbage collection of each node. A full round now pauses for eight times its duration. With that and the spaced reports, two runs
took 31.7 and 29.2 s, and etcd used 38 and 33 CPU seconds instead of 46. etcd's phase is unchanged: its order and its restart are [what verifies it](etcd-verification.md).

The attachment after the cold start took 15 s before, against 11 s on a running cluster, because no volume has a stream: it makes 26,000 commits of states beside 13,000 of
connections. In the one complete run after the changes it took 44 s. There the leader marked a log host as slow after 5 s, and moved 576 managers. Whether the changes made
that more likely is unknown. Nothing here was run with 30,000 volumes.

## Paused nodes get no reset

A check of the promises saw no `node_reset` for paused nodes. That is intended: `BootSequencer::IsProcessLost` requires a refused connection or a BMC's report that
no process runs, because [a silent node may still serve](../docs/design/power-control.md).
