# Where the time goes at full size

## Release 0.3.0

One run of `benchmarks.office_peak` with TLS and default settings: 600 real nodes on 100 machines of 4 cores, 2,400 volumes, 92,000 requests/s,
clients on any host, sizes at 1/16. The network's round trip was 2.7 ms at p50 and 20 ms at p99. The limit is one such round trip, plus one access of an
idle disk for the 37% of the reads that need a home, or part of a rotation for a write.

| Milliseconds | Read p50 | Read p99 | Write p50 | Write p99 |
| --- | --- | --- | --- | --- |
| Measured | 11.6 | 78 | 19.3 | 96 |
| Limit | 4.4 | 25 | 7.6 | 32 |
| Ratio | 2.6 | 3.1 | 2.5 | 3.0 |

| Phase, seconds | 50% | 90% | All | Busy part |
| --- | --- | --- | --- | --- |
| Create the volumes | 26 | 55 | 63 | The leader's thread, and 1.7 cores of etcd |
| Grant them | 30 | 56 | 62 | The leader's thread, and 2.6 cores of etcd |
| Shed 30% | 4 | 4 | 13 | Unexplained |

Of 400 cores, nodes used 44, gateways 15, clients 32 and the network tunnel 95; 202 were idle, and 5% of the disks were active. The machines
waited for round trips. Six hosts that were short of CPU time caused 41% of the slow reads, because all managers ran on 59 nodes.

## What that table selected for 0.4.0

| Finding | Change | Its own measurements |
| --- | --- | --- |
| Reads wait for extra hops | Managers beside their data; the gateway runs the barrier | [read-hops.md](read-hops.md) |
| Writes lose rotations | Three group commits in flight | [pipelined-group-commit.md](pipelined-group-commit.md) |
| No phase of a request was measured | Histograms in the product | [request-phases.md](request-phases.md) |
| etcd is busy at any load, and its overload causes failovers | Batching; slowness is no fault | [metadata-batching.md](metadata-batching.md), [overload-is-no-fault.md](overload-is-no-fault.md) |
| The leader's thread limits commands | A policy thread, and locks for single volumes | [leader-at-scale.md](leader-at-scale.md) |

## Questions that need many machines

One host of 32 cores cannot send 135,000 requests/s through 600 nodes, and has no network.

1. Do 30,000 volumes attach at once, and stay served through the loss of a machine, a leader change and a shed? What breaks first?
2. What is the ratio of the latency to the limit, and which phase holds the excess?
3. What do the leader and etcd cost with 600 nodes and 99 gateways, and at what load does the cluster saturate?

The smallest cluster that answers them is that of the run above, with three control hosts. Seven machines first check the scripts.

## First run with 30,000 volumes

The code after the changes above: 600 nodes on 100 machines of 4 cores, three control machines of 8 cores, TLS, default settings, sizes at 1/16.
All 30,000 volumes were attached and written. The load was the peak of `provider-week`. A machine stopped at second 240, the leader was killed at 393,
and a shed of 30% began at 480. **No request failed, and no read was stale**, also at twice the load. The machine's loss moved its 191 managers and no other.

Other tenants took 70 of the 424 cores, against 19 in the earlier run, so the network was far worse: 4.8 ms at p50 and 64 ms at p99.

| Seconds | Requests/s | Read p50, ms | Its ratio to the limit | Write p50, ms | Its ratio | Read p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| 120 to 240 | 137,993 | 13.8 | 1.67 | 24.9 | 2.22 | 11 |
| 300 to 390, without one machine | 138,257 | 16.6 | 1.84 | 28.4 | 2.22 | 91 |
| 540 to 660, under the cap | 137,532 | 12.9 | 1.66 | 23.6 | 2.09 | 20 |
| 660 to 720 | 206,823 | 19.2 | 1.92 | 33.2 | 2.34 | 45 |
| 720 to 780 | 267,828 | 32.4 | 2.55 | 53.2 | 2.89 | 64 |

**The tail is the clients' own queues.** At the gateways, seconds 540 to 660 had a p99 of 109 ms for reads and 150 ms for writes, or 2.0 and 2.2 times the limit.
A client has 16 requests in flight, and the mean request took 24 ms, so it completes 660 a second. The busiest volumes ask for more, and their backlog grows for minutes.
The benchmark has since recorded the time from the send too.

| Mean, ms; seconds 540 to 660 | Total | Hop to the manager | Hop to the logs or home | Barrier, beyond the read | Disks | Overlapping writes |
| --- | --- | --- | --- | --- | --- | --- |
| Read | 16.5 | 10.0 | 0.6 | 3.3 | 2.3 | |
| Write | 29.6 | 9.9 | 11.1 | | 7.3 | 1.8 |

The machines waited for round trips: 160 cores were idle, and 8% of the disks active. Nodes used 61 cores, gateways 24 and clients 15, which is 620 µs of the product's
time for a request. The slowest clients were on the machines with the most stolen time: 99% slow reads at 2.6 stolen cores, against 28% at the median of 0.5.

| Phase, seconds | 50% | 90% | All | Busy part |
| --- | --- | --- | --- | --- |
| Create 19,759 volumes, after the leader had settled | 34 | | 77 | The leader, 0.8 cores |
| Grant 30,000 | 24 | 43 | 48 | |
| Attach and write all at once | 6.3 | 8.3 | 9.7 | |
| Leader failover | | | 22.7 | The new leader's thread: TLS handshakes, then full reports |
| Shed 30% | | | 16.9 | |

| What broke first | Change |
| --- | --- |
| Six elections without a fault. Those at the start refused 10,241 creations. | [term-renewal.md](term-renewal.md) |
| etcd used 2.8 to 5.5 cores, for 1,200 commits of volume states a second | [metadata-batching.md](metadata-batching.md) |
| The leader used 0.7 to 0.9 cores and 900 MiB; `status` took 21 s | [leader-at-scale.md](leader-at-scale.md) |
| The policy took the slow network for busy disks, and woke second homes for 883 volumes | Only delays at the disks count |
| A request took 31 TCP segments, the tunnel's included. Each manager's node sent appends to 38 others, and 2% of the volumes logged on their manager's node. | Not changed |

A second run asks whether those changes remove the elections and bring etcd, the leader and its failover to their targets, and whether the
avoidance of slow nodes is stable on machines with uneven stolen time. None of the four appeared on one host.

## Second run

The same machines' sizes, seed and schedule, with those changes, the new event loop, fewer log groups, held ranges and the avoidance of slow nodes.
The build was `-O2` without link-time optimization. The network was somewhat better, and 65 cores were stolen. The changes were not run one by one.

| | First run | Second run | Target |
| --- | --- | --- | --- |
| Elections without a fault | 6 | 0. The renewal thread covered two stalls of 1 s. | 0 |
| Failovers beyond the lost machine's | 0 | 0 | 0 |
| Creations/s | 257 | 271 | 200 |
| All clients attach and write, s | 9.7 | 7.4 | 60 |
| Leader failover, s | 22.7 | 6.8 | 5 |
| Shed, s | 16.9 | **80.9** | 20 |
| `status`, s | 21, with an election | 0.26, from cached reports | 0.3 |
| The leader's cores, seconds 120 to 240, and MiB | 0.93; 894 | 0.46; 907 | 0.5; 512 |
| etcd's cores in that time | 4.3 | 2.1 | 1 |
| µs for a request in that time | 631 | 426 | 300 |
| Read p50 and write p50, over the limit, in that time | 1.67; 2.22 | 1.48; 1.91 | 1.75; 2 |
| Read p99 and write p99 from the send, over the limit | Not recorded | 1.7; 2.0 | 2 |
| The same from the scheduled time | 167; 125 | 3.8; 3.9 | 2 |
| Volumes whose second homes were woken | 883 | 14 | |

| Mean, ms; seconds 120 to 240 | Total | Hop to the manager | Hop to the logs or home | Barrier, beyond the read | Disks | Overlapping writes |
| --- | --- | --- | --- | --- | --- | --- |
| Read | 12.0 | 7.2 | 0.1 | 2.0 | 2.7 | |
| Write | 21.7 | 7.1 | 7.5 | | 6.2 | 1.1 |

| Phase, seconds | 50% | 90% | All | Why the last were last |
| --- | --- | --- | --- | --- |
| Create | 46 | 99 | 111 | The rate falls from 330 to 230 a second as the count grows |
| Attach and write | 4.2 | 6.0 | 7.4 | Not examined |
| Shed, until a server is off | 8 | 11 | 81 | The last three began to drain only after 70 s. They replaced six lost servers, which the cap [counted late](power-caps.md#a-shed-with-unreachable-servers). |

What stands in the way:

- **A write has two round trips in sequence, and the limit has one.** With disks of 6 ms and round trips of 4, that alone is a ratio of about 1.5, and the slower of two logs adds the rest.
  A log member on the manager's node would remove a third of the messages, but needs an active log on every serving server.
- **The tail from the scheduled time is the queue of the busiest clients**, as in the first run. It needs a mean latency under about 10 ms, which this network does not allow.
- **etcd now commits only 60 volume states a second**, but serves 500 requests and 120 proposals a second, at 4 ms of CPU time each. The polling of 700 processes must go through the leader's heartbeats.
- **The avoidance of slow nodes was at its bound of 30 within seconds**, and caused most of 6,800 handovers, of which 1,200 followed the election, because a new leader starts without its marks.
  Nodes on the machines with the most stolen time did lose nearly all their work. Its net effect was not isolated.
- Under the cap, one server booted twice within 100 s for a scheduled reclaim.
- No server was powered off before the cap, within 12 minutes of the cluster's start. The runs say nothing about energy.

## The headroom: 1,000 nodes and 100,000 volumes

That size has never run, and one host cannot hold 1,000 nodes with 100,000 attached TLS clients. The questions concern the control plane, so a load of 45,000 requests/s and 50 machines of 4 cores suffice.

1. Do the creation, the attachment, a machine's loss, a leader change, a shed and a cold start complete without an unprovoked election or failover?
2. Which figure misses its target by the most, and which process or thread is busy then?

One run of a development build, with 20 nodes on each machine. The creation took so long that 415 servers were off and many volumes asleep when the clients attached.
**No request failed, and no read was stale.** The network was better than before: 2.1 ms at p50 and 12 ms at p99.

| | Measured | Target | What was busy, or what waited |
| --- | --- | --- | --- |
| Creations/s | 187 | 100 | The leader's thread |
| All clients attach and write; 50%, 90%, all | 24, 31, 32 s | 200 s | Each gateway's one thread for TLS handshakes |
| Failovers without a fault | **3,531** | 0 | A gateway's handshakes with nodes queued behind those of its 2,040 clients, so it reported 43 broken links. Routing around them stalled the leader for 8 s. |
| A machine with 20 nodes is lost | 1,948 failovers in about 15 s | 5 s | Reads whose second home was off waited up to 108 s |
| Leader failover | 50 s | 10 s | The new leader decoded complete reports repeatedly |
| Shed | Not met after 89 s | 30 s | 68% of the leader's time went to a scan of all volumes for each failed node. It stalled for over 1 s at a time, and took itself for isolated. |
| `status` | 1.5 to 7 s | 0.5 s | |
| The leader; etcd | 1.1 cores and 2.3 GiB; 2.7 to 6 cores | 1, 1 GiB; 2 | Every round of assignments visited each handover that waited for the rate limit |
| Cold start | 43% served after 280 s | 180 s | etcd verified its 890 MB for 118 s. The saturated leader then assigned 230 managers a second. |
| Read and write p50, over the limit, from second 240 | 1.4; 1.6 | | |
| Their p99, from the scheduled time | 1.3; 1.8 to 1.9 | | |

The last two rows support the explanation of the earlier tails: on a network without the long delays, the clients' queues vanish and the ratios are under 2.

Outgoing handshakes now have their own thread. The scans use the volumes of the failed node, the router considers only a volume's own gateways, and rate-limited
handovers wait in a queue.

## Third run with 30,000 volumes

The questions, none of which one host can answer:

1. Do the relayed polls bring etcd to one core, and do the new takeover and the accounting of unreachable servers bring the leader failover to 5 s and the shed to 20 s?
2. Do log groups by the manager's node lower the CPU time and the packets of a request?
3. How long do a machine's failover and a cold start take with 600 nodes, and what is busy then?

The same machines' sizes, seed and schedule, with the shed ended at second 570, a last minute at twice the load, and then a cold start. 36 cores were stolen.
The build was `84b2e91` with `-O2`. No request failed, and no read was stale. The changes were not run one by one.

| | Second run | Third run | Target |
| --- | --- | --- | --- |
| Elections and failovers without a fault | 0 | 0 | 0 |
| Creations/s | 271 | 367 | 200 |
| The machine's loss, until `status` shows every volume serving, s | Not measured | 3.1 | 3 |
| Leader failover, s | 6.8 | 5.3, of which 3.7 load the metadata | 5 |
| Shed, s | 80.9 | 11.9 | 20 |
| Cold start, s | Not measured | 48 | 90 |
| `status` with fresh reports; median and longest of 25, s | Not measured | 0.30; 0.70 | 0.3 |
| The leader's cores, seconds 120 to 240, and MiB | 0.46; 907 | 0.44; 845 | 0.5; 512 |
| etcd's cores in that time | 2.1 | 1.5 | 1 |
| µs for a request in that time | 426 | **448** | 300 |
| Read p50 and write p50, over the limit, seconds 60 to 660 | 1.5; 2.0 | 1.67; 1.90 | 1.75; 2 |
| Their p99 from the send, and from the scheduled time | 1.9, 2.1; 20, 26 | 1.8, 1.9; 2.6, 2.5 | 2 |
| Handovers in that time | About 6,800 | 3,928 | |

| Mean, ms; seconds 120 to 240 | Total | Hop to the manager | Hop to the logs or home | Barrier, beyond the read | Disks | Overlapping writes |
| --- | --- | --- | --- | --- | --- | --- |
| Read | 10.0 | 5.5 | 0.2 | 1.5 | 2.6 | |
| Write | 18.6 | 5.5 | 7.0 | | 6.4 | 0.01 |

| Phase, seconds | 50% | 90% | All | What the last waited for |
| --- | --- | --- | --- | --- |
| Create | 41 | 73 | 82 | The leader's thread |
| Attach and write | 3.4 | 5.2 | 7.4 | Not examined |
| Cold start | | | 48 | About 37 s passed before the election, while etcd verified its 470 MB. All managers were assigned in the next 10 s. |

Of 424 cores, nodes used 42, gateways 22 and clients 13; 208 were idle, and 5% of the disks active. The machines still wait for round trips.

What stands in the way:

- **Log groups by the manager's node saved no CPU time and no packets** at this load: 29 segments for a request, the tunnel's included, as before. A node handles a request
  every 4 ms, so two rarely share a message. At twice the load, on 426 nodes, a request took 317 µs and 23 segments. On one profiled machine, half of the product's time was in the kernel,
  a quarter in its own code and a sixth in TLS.
- **etcd stored 1,000 keys a second in 120 proposals** around second 180, while volumes still moved to their nodes' log groups. It stayed at 1.3 to 1.8 cores afterwards. The polls are gone; the commits of the nodes are next.
- **The leader's memory** needs [three redesigns](leader-traffic.md#the-heap).
- **Twice the load saturates the clients, not the cluster.** 272,000 requests/s had a read p99 of 75 ms from the send, but 17 s from the scheduled time.

## The headroom, second run

The same 53 machines, with the code of the third run plus thin volumes and wide imports, optimized at link time. The questions:

1. Do the three changes after the first run of this size remove its failovers without a fault, its stalled shed and its slow leader failover?
2. Which thread is busy in the phases that still miss their targets, the first snapshots and the cold start included?

No request failed, no read was stale, and no volume failed over before the faults. 355 servers were off by the second minute of the load.

| | First run | Second run | Target | What was busy, or what waited |
| --- | --- | --- | --- | --- |
| Creations/s | 187 | 323 | 100 | The leader's thread |
| All clients attach and write, s | 32 | 21 | 200 | |
| Failovers without a fault, before the shed | 3,531 | 0 | 0 | |
| Leader failover, s | 50 | 12.4 | 10 | The load of the volumes took 6.0 s, and the planner's 1.7 s |
| Shed | Not met | Not met after 114 s, with 4,276 failovers | 30 s; 0 | See below |
| `status`, s | 1.5 to 7 | 0.5 to 3.3, and up to 9 in the shed | 0.5 | A visit of every volume, on the leader's thread |
| The leader; etcd | 1.1 cores and 2.3 GiB; 2.7 to 6 cores | 0.9 cores and 2.2 GiB; 5.2 cores | 1, 1 GiB; 2 | |

From 15 s before the shed until its end, other tenants took 4 to 5 of the 8 cores of the leader's host, and the leader's thread was near saturation anyway. Its loop stalled for up to 8 s,
the nodes' TLS handshakes timed out, and 29 of them were marked failed. The benchmark added to that load: it polled `status` twice a second until the end, because it waited
for the failure of 20 nodes of which 8 were off. So this run measured no failover time, and it had no cold start. The first guess, a quadratic scan in the power-offs, was wrong.

## Fourth run with 30,000 volumes

The questions, none of which one host can answer:

1. Do the smaller and faster leader, the rarer changes of log groups and the earlier failovers bring the five remaining control figures within their targets?
2. What do the gateways' restricted certificates and etcd's proxies cost with 99 gateways?

The same machines' sizes, seed and schedule, with 15,000 first snapshots instead of twice the load. 43 cores were stolen. The build was `0c99dc8` with `-O2`.
No request failed, and no read was stale. The changes were not run one by one.

| | Third run | Fourth run | Target |
| --- | --- | --- | --- |
| The machine's loss, s | 3.1 | 2.5, polled five times as often | 3 |
| Leader failover, s | 5.3 | **6.1** | 5 |
| Shed; cold start, s | 11.9; 48 | 12.1; 35 | 20; 90 |
| `status`; median and longest, s | 0.30; 0.70 | 0.21; 0.81, during the machine's loss | 0.3 |
| First snapshots/s | Not measured | 368 | 100 |
| The leader's cores in seconds 120 to 240, and MiB | 0.44; 845 | 0.34; **614** | 0.5; 512 |
| etcd's cores in that time, and from the machine's loss to second 660 | 1.5; 1.7 | 0.83; 1.1 | 1 |
| Cores of etcd's proxies | | 0.01 | |
| µs for a request in that time | 448 | 427 | 300 |
| Handovers in ten minutes | 3,928 | 1,846 | |

- Of the leader's failover, the election took 1.1 s, the load 3.9 s and the first reports 0.5 s. The volumes were 2.3 s of the load, beside the TLS handshakes of 594 nodes, and 16 other steps ran in sequence.
- After the cold start, without any client, the leader had 603 MiB, against 451 on one host. 560 were in mimalloc's segments, of which 22 were zero pages.
- The first snapshots of half of the volumes, at the peak, raised the p99 from the send to 134 ms for reads and 192 for writes. Two gateways each reported a broken link then, and two volumes failed over without an injected fault.

## Last runs of 0.4.0

Both sizes run once more with the code of the release. The questions:

1. At 30,000 volumes: do the concurrent load and fewer shards bring the leader's failover to 5 s, and the shared commits keep etcd under one core after faults too?
2. At 100,000: does the cheaper leader complete a shed without false failures, and how long do a machine's failover, first snapshots and a cold start take?

Both ran `631fa9f` with `-O2`, which lacks the last three fixes of bugs. [The manual](../docs/evaluation/scale.md) has their figures. No request failed, and no read was stale.

### 600 nodes

Only 21 cores were stolen, against 43 in the fourth run, which explains much of the lower latency. The changes were not run one by one.

| Seconds 60 to 660, ms | Read p50 | Read p99 | Write p50 | Write p99 |
| --- | --- | --- | --- | --- |
| Measured, from the scheduled time | 4.9 | 45 | 11.2 | 70 |
| Limit | 3.1 | 24 | 6.9 | 33 |
| Ratio | 1.60 | 1.86 | 1.63 | **2.14** |
| Ratio of 0.3.0, at 92,000 requests/s | 2.6 | 3.1 | 2.5 | 3.0 |

| Mean, ms; seconds 120 to 240 | Total | Hop to the manager | Hop to the logs or home | Barrier, beyond the read | Disks |
| --- | --- | --- | --- | --- | --- |
| Read | 6.3 | 3.1 | 0.02 | 0.5 | 2.5 |
| Write | 12.7 | 3.1 | 3.7 | | 5.9 |

| Phase, seconds | 50% | 90% | All | What the last waited for |
| --- | --- | --- | --- | --- |
| Create | 46 | 82 | 94 | The leader's thread, as in the earlier runs |
| Attach and write | 4.6 | 6.0 | 6.5 | Not examined |
| Leader failover | | | 9.1 | 1.1 s for the election, 4.7 for the load and 3.0 for the first reports, with 3.5 of the host's 8 cores stolen |

Of 424 cores, nodes used 39, gateways 22 and clients 13; 222 were idle, and 5% of the disks active. The machines wait for round trips. The two clients with over 8% of slow reads
were on machines with 2.1 and 0.8 stolen cores, against 0.09 at the median.

What stands in the way:

- **A write's p99** has two round trips in sequence and the slower of two logs, where the limit has one round trip.
- **442 µs and 29 segments for a request**, the tunnel's included. At twice the load they are 292 µs and 22, because requests then share messages. See [the CPU time](latency-targets.md#cpu-time).
- **The leader's failover misses 5 s in every run**: 5.3, 6.1 and 9.1 s. One thread adopts 30,000 volumes, completes 594 TLS handshakes and decodes as many full reports, so stolen time
  prolongs it directly. The concurrent load showed no gain beside that. A standby with open connections and current reports would remove most of the work.
- **The leader's memory misses 512 MiB.** It had 485 after the creation, and gained 130 in the first five minutes of load. One host with idle clients [does not show that growth](leader-memory.md), and no heap profile was taken at full size.

### 1,000 nodes

| | Second run | Last run | Target |
| --- | --- | --- | --- |
| Failovers beyond the lost machine's; elections | 4,276; 0 | 0; 0 | 0 |
| Creations/s; first snapshots/s | 323 | 249; 243 | 100; 50 |
| Attach, s | 21 | 34 | 200 |
| Leader failover; shed; cold start, s | 12.4; not met | 9.3; 16.9; 86 | 10; 30; 180 |
| The machine's loss, s | | **6.0** | 5 |
| `status`, median, s | 1.5 | **0.59** | 0.5 |
| The leader's cores; etcd's | 0.9; 5.2 | 0.87; 1.7 | 1; 2 |
| The leader's MiB | 2,200 | **1,550** | 1,024 |

The lost machine had 13 running nodes and 2,048 managers, eight times as many as at 30,000 volumes. `status` and the memory grow with the volumes: the summary visits each, and the leader keeps
14 KiB for each. In the shed, one server was marked failed because it did not boot in time; it was not examined.

The leader's one thread is what breaks first beyond this size. It used 0.9 to 1.2 cores with the policy's thread, stalled three times for 1.0 to 1.7 s, and did not survive the loss of half of its host's CPU time in the second run.
