# etcd in the steady state, and a machine's failover

## Problem

With 600 nodes and 30,000 volumes, etcd's three members used 1.5 cores together, against a target of 1. They served 120 commits and 140 reads a second, and
stored 1,000 keys. A stopped machine's volumes served again after 3.1 s, against 3.

## What a request costs

Three members with TLS and 30,000 keys on six shared cores, under a Python client. The cells are the cores of all three in 6 s, by default and with `GOMAXPROCS=2`.

| Load | JSON gateway | gRPC |
| --- | --- | --- |
| None | 0.08, 0.05 | |
| 60 commits a second of one state | 0.37, 0.48 | 0.38, 0.31 |
| 120 commits of 8 states | 0.91, 0.99 | 0.62, 0.74 |
| 140 reads of 8 states | 0.59, 0.60 | 0.41, 0.39 |

So a commit costs 5 ms, a read 3.7 ms, and a further state 0.3 ms. **Requests count, not keys.** A budget of one core allows about 150 a second.

| Option | Gain | Decision |
| --- | --- | --- |
| gRPC instead of the JSON gateway | About 30% | Not built. It needs an HTTP/2 client, and HTTP/2 in the servers that stand in for etcd during its verification and for the gateways. |
| `--backend-batch-interval=1s` | 7% | Chosen with 400 ms, because each read copies the pending writes. That value was not measured by itself. |
| `GOMAXPROCS=2` | 10%, but none in the table above | Rejected: a burst uses three cores in each member |
| `--heartbeat-interval=100`; `GOGC=400` | 7%; 5% | Rejected: slower elections; more memory |

The last three rows are single concurrent runs of 25 s, at 30 commits and 30 reads a second.

## Who sent them

A build that logged each request and the difference of each stored state ran `benchmarks.office_peak` with 48 nodes, 2,400 volumes and 4,400 requests/s.

| Finding | Change |
| --- | --- |
| **Each log group replaced one member in every full plan**, every 30 s, for a cheaper disk. That was over 80% of the states. | From 1,000 volumes, a replacement must save more the sooner it follows the last. Full logs and disks that must be left are exempt. |
| The replacement shifted the list, so both pairs changed, and each volume committed 2.6 times | The intact pair stays. The seal of the other waits 2 to 6 s and shares the commit of its successor. |
| Only writers followed their node's group, so a group had volumes on most nodes, and each volume that began to write moved by itself | All volumes of a node with a writer follow it. This was found by reading; two groups are too few to show it. |
| The old manager opened the planned streams just before a handover | A move to another group waits 2 to 6 s. Also found by reading. |
| Every change of a disk's view erased the cached `NodeRecord` | Only a change of the node does. The nodes' reads of them fell from 1.4 to 0.4 a second. |
| A manager loaded three keys in turn, and so did the periodic check of a node, because `JournaledStore` lacked `GetBatch` | One request and one sync |
| The leader read changed states after each report | At most every 300 ms, unless a command waits |
| The postponement's budget counted states, so a node with ten managers postponed nothing | It counts a node's requests too |
| A slow barrier asked etcd after as little as 50 ms, with a read and a commit | In a large cluster, only after a round of 200 ms has failed. Only the count of all such reads, 29 a second, was known. |
| Afterwards, most requests stored the progress of one volume. The first guess, that they had reached the limit of 4,096 records, was **wrong**. | Beyond that limit a commit now waits for the node's shared time in each minute, up to four times the size. That saved little here, and raised the bound of [an undetected loss](../docs/concepts.md) from 16 to 64 MiB. At full size, the write rate allows up to 20 such commits a second. |
| Their times showed one for each volume: when its backlog first emptied, and its homes had got a verified boot | Both wait for that shared time too. The first alone gained little, because the second ended the postponement. |

The handovers stayed: 1,264 of the 1,619 under the first leader's load left slow nodes, and the others returned to them or followed the machine's loss.

## Results

Single runs on six cores of a host with a load average of about 120, seconds 20 to 270. "Scaled" multiplies `manager.commit_spacing_ms`, and where
stated the groups' interval, by 12.5, so that they act as with 30,000 volumes.

| Build | States/s | The nodes' requests/s |
| --- | --- | --- |
| Before | 133 | 7.7 |
| Paced groups and batched reads | 104 | 6.5 |
| Before; spacing scaled | 129 | 8.5 |
| Also the shared commit of a seal, and the budget of requests; spacing scaled | 46 | 4.2 |
| The same, with the groups' interval scaled too | 28 | 4.1 |
| Also the shared time of busy volumes | 22 | 3.3 |
| Also that of a first reclaim | 20 | 1.6 |

The pacing gained less than its formula suggests. The replaced members saved a cost of 10 to 18, which only slow reads on their disks explain, so they left after one to
two minutes instead of 20. That was left as it is, since those reads miss their target.

A run on 600 real nodes lacked the last two rows, the shared seal of a draining member, and etcd's longer interval. etcd used **0.83 cores** in seconds 120 to 240, and 1.1 to 1.2 in the minutes after the
leader change, the shed and its end. Around second 295 it served 53 commits with 140 keys a second. [The table of that run](time-at-full-size.md) has the rest.

The energy is unchanged. `simulate --model flow --workload provider-week --nodes 120 --racks 4 --volumes-per-server 50 --flow-step 60 --start-hour 24 --hours 24 --seed 911`, with the
interval of 30,000 volumes, took 88.789 kWh for the disks with the old rules and 88.795 with the new ones. No window was violated. That is one seed.

A standby's copy of the metadata lists four prefixes every 16 s. That costs etcd 1 s of CPU time with 100,000 volumes, or 0.06 cores, and was left.

## A machine's failover

| Seconds after the stop, on 600 nodes | Phase | Change |
| --- | --- | --- |
| 1.78 | Six nodes are marked failed, by a check every 250 ms | The check runs at the timeout, which saves 125 ms on average |
| 2.01 | The wait for a plan ends without one | No wait from 20,000 volumes. A node with an overdue heartbeat is chosen last. |
| 2.03 | Three transactions have stored 278 epochs | One holds up to 1,024 keys, in nested transactions. With 1,000 nodes, 18 in sequence had taken 9 s. |
| Between 2.3 and 2.8 | Every volume serves, after seven etcd requests in sequence | Four: the volume, the log members' records, and two commits |
| 3.08 | The benchmark's poll returns. It polled every 0.5 s, and a poll took 0.3 s. | It polls every 0.1 s |

The next run on 600 nodes took **2.5 s**, without the larger transactions. Up to 0.4 s of that difference can be due to the polling. Local runs show no
clear gain: 4.9 and 3.1 s before, and 2.3 to 3.6 s after, with 121 to 291 managers and requests to etcd that took up to 400 ms on the shared cores.

`controller.failure_timeout_ms` stays at 1,750. It tolerates a heartbeat that is 1.25 s late, and the probes of the real runs had round trips of up to 0.9 s.
The exact check removes the 125 ms that used to be added to that margin.

## The cold start

The hashes were not the cause: at 30,000 volumes the first member compared both peers in about 2 s. It then restarted, which aborted the comparisons of the others,
and the next ones met a member that 700 clients were connecting to. A change of one peer's state also discarded the comparison with the other.

Now the hashes run concurrently, only the changed peer's result is dropped, and a verified member waits a bounded time for the other verdicts.
With a synthetic database of 629 MB and no clients, on six shared cores, the three members served after 44.6, 48.0 and 58.7 s before, and after 44.4 to 44.6 s now. That is one run
each, and it lacks the clients that made the real case slow. On 600 nodes, the whole cold start fell from 48 to 35 s, together with other changes. It was not repeated with 100,000 volumes.

Of those 44 s, 6 check the files, 18 start the members in the order of their logs, and the rest is the comparison and the restart. Members with equal logs could
start together, but that changes [the admission rule](etcd-verification.md), and was not tried. The database's size is set by the history of its busiest two minutes. At
30,000 volumes it was 467 MB, of which 168 were in use later. Nothing here shrinks it, beyond the commits that no longer occur.
