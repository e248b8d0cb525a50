# Fewer hops in a read

## Problem

A read of a home took two round trips in sequence, and so did a cached read, because of the barrier. At full size, 80 of 2,400
managers ran beside a home. `adaptive` colocated managers only after the cluster had been busy for 10 minutes, and that run was shorter.

## Changes

**Colocation is the default**, from the creation of a volume or the moment at which its server becomes busy. Three limits
replace the reasons for which `policy.colocate_managers` was off:

| Risk | Rule |
| --- | --- |
| A small cluster has all first homes on one server, and would use one cache | No server takes more managers than an even split over the core gives it |
| A local `passthrough` home lost 27% at depth 32, because it shares the manager's thread | Only rotating disks attract managers, and a server takes about 8,000 reads/s |
| Each burst at night would cause two handovers | Only a volume that is awake for another reason moves out of the core. It stays while its server is busy. |

**The gateway runs the barrier beside the read.** `docs/design/protocol.md` has the invariants. A lease would also remove the
messages, but needs a bound on clocks. The gateway does not report a broken link to a logger: that would move a manager
although no read fails.

**Rounds are shared** by the volumes of a process that use the same two nodes.

## Gains

`simulate --workload office-week --nodes 12 --racks 3 --ignore-classes --start-hour 58 --hours 0.1`, seeds 21 / 22, with
temporary switches in one binary. Reads, in ms. Shared rounds are on in every row.

| | Mean | p50 | p99 | Slow network: mean | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Neither | 4.10 / 4.08 | 0.47 / 0.53 | 17.8 / 18.5 | 6.59 / 6.78 | 4.95 / 5.22 | **20.05 / 21.0** |
| Colocation | 3.93 / 3.88 | 0.46 / 0.49 | 16.8 / 17.8 | 6.30 / 6.29 | 4.89 / 5.02 | 19.1 / 19.1 |
| The gateway's barrier | 3.99 / 3.96 | 0.27 / 0.28 | 17.8 / 18.5 | 6.21 / 6.25 | 4.20 / 4.66 | **20.05** / 19.1 |
| Both | 3.82 / 3.76 | 0.27 / 0.27 | 16.8 / 17.8 | 5.88 / 6.00 | 4.12 / 4.55 | 19.1 / 19.2 |

- Writes change by at most 0.6 ms at p99. Colocation also cuts the disks' queue, because more caches take part.
- On the slow network the barrier still adds 0.6 ms to the mean, down from 1.0: a cached read waits for the slowest of three round trips.
- **Sharing gains almost nothing at this load**: fewer than 3,100 rounds of a run served two volumes. It bounds the
  messages of a pair at two rounds for each round trip, however many volumes are busy. Its own gain was not isolated.
- On real `passthrough` processes, three alternating rounds of fio showed no difference beyond the noise of a host with a load
  average of 150. With and without the gateway's barrier: 18,100 to 25,800 and 17,400 to 22,200 reads/s at depth 32, and
  1,900 to 6,300 and 3,100 to 3,900 at depth 1. At depth 1 the gateway's CPU time rose from 34-53 to 68-72 µs a read, since it now sends the rounds.

With both changes, four further seeds (31 to 34, `--start-hour 57.5 --hours 0.5`) hold both latency gates on the slow network: a read p99 of 17.4 to
18.4 ms and a write p99 of 15.2 to 19.9 ms. There, about 15,000 reads of a run wait 4 ms for the loggers and also ask the manager.

Energy: the same cluster with `--start-hour 48 --hours 24 --load-factor 0.5`, seeds 11 / 12. One point is 6.8 W of disks. The second row also has
the pipelined log writer. No whole week was run.

| | Disk W | Cluster W | Read p99, ms | Handovers |
| --- | --- | --- | --- | --- |
| `b2786782` | 325.9 / 335.3 | 1,146 / 1,139 | 14.4 / 15.8 | 40 / 64 |
| Both changes | 325.6 / 333.5 | 1,145 / 1,137 | 14.4 / 15.8 | 5 / 20 |

10 of the first 400 fault seeds catch the mutation `skip-gateway-barrier`.

## Three times the load

`simulate --workload office-week --nodes 12 --racks 3 --ignore-classes --seed 7 --load-factor 3 --start-hour 55.5` had a read p99
of 116 ms over two hours. The guess was that appends share disks with the reads of homes. **That was wrong**: under 1,000 of 6 million reads
met such a disk while the latency collapsed. The cause was the delayed colocation, which handed over 25 managers at 07:42.

| The first 1.15 hours | Read p99, ms | Write p99, ms | Reads of a log, and the slow ones | Slow reads of a home with appends |
| --- | --- | --- | --- | --- |
| Colocated from the start, with the former log writer | 17.2 | 22.7 | 795; 61 | 2 |
| A temporary switch delays colocation until 07:42; pipelined log writer | 11,308 | 30.7 | 551,819; 191,485 | 262 |

With the pipelined log writer and colocation from the start, the two hours have no handover, a read p99 of 17.2 ms, a write p99 of 18.4 ms,
and 3 reads over 1 s instead of 96,886.

A handover empties the write buffer. Reclaim must then read its backlog from the logs, whose disks allow background reads only in
short bursts between appends. Meanwhile new writes overflow the buffer, and must be read from the logs too, so the state sustains itself. That
part is inferred from the code. The measurements show that the state lasts for the rest of the run, and that 9% of the client reads go to the few
disks of the active logs. Those saturate (`disk_queue` has a p99 of 1.4 s), and the hottest volume then queues for its miss slots (`manager_queue`, 12 s).

**The trigger is gone, and the state is not.** A failover or a shed at such a load can probably enter it; that was not run. Two candidates:
move a log group off disks that serve many reads, and reclaim the write buffer before a planned handover.

## The other two settings

The first was [deleted later](cpu-time-of-a-request.md).

`manager.append_interval_ms` and `manager.max_reclaim_mib_per_second` stay. They limit the packet rate and the bursts on a slow link. The
simulator charges no CPU time for a packet and has 10 Gbit/s links, so only a run at full size can show that the default is as good.
