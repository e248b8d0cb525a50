# Partial partitions and power events

## Problem

On 600 real nodes at `135e439`, 350 to 510 volumes stalled while a rack was unreachable for gateways or for other
racks, because only heartbeats defined failure. A healing partition of the control hosts caused 166 failovers.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Objection |
| --- | --- |
| Relay messages through a third process | If only the controller reaches the rack, a share of all I/O would pass through the leader. |
| Mark one end as failed | One broken link could remove the only home of a run for every manager. |
| Probe all pairs continuously | 360,000 probes a round on 600 nodes. |
| Sample existing calls, probe on suspicion, and move duties | Needs about 3 s for each link that is discovered. |

## Steps

Virtual time, with the tests in `partition_test.cc` and `power_event_test.cc` on 12 or 24 servers. Each row is one
change, but other work changed the policy between some of the runs.

| Change | Before | After |
| --- | --- | --- |
| Every node probes etcd once one reports it unreachable | 12.1 s | 2.2 s |
| A third log pair if one rack has a member in both pairs | 96% of the volumes stall when that rack is cut off | 54% |
| A handover waits for the spin-up of the planned logs | 9.5 s write stall after a restore | 9.5 s |
| In addition, neither the policy nor the manager gives up the only spinning pair | 9.5 s | Under 200 ms |
| After a power cut under a cap, the first plan waits 6 s longer for each server | 5 nodes booting at the first plan, 2 cancelled drains | None |
| Boots are aborted only once the policy's cap is stable | 4 needless boots | None |

The wrong guess was that the handover caused the stall after a restore. A trace showed that the policy had already
replaced a member of the only pair, and that the old manager sealed its spinning stream at once.

The POSIX transport reported a connection timeout like a refusal, which the controller takes as evidence of a crash.
The virtual network never did, so no fault seed could show it. With a standard BMC, a partitioned server would have
been reset.

## The availability checker

It failed 5 of 8,000 seeds at first. A manager could not choose the only pair that it reached, because those logs
were marked for draining. The leader also counted nodes with failed or full logs as possible loggers.

The checker's own condition was wrong twice before it was committed: it counted failed or full logs as writable,
and a home with damaged sectors as a copy (2 of 20,000 seeds).

`73d49b0` reverted the checker because of one failing seed. That was a bug of the product, and the checker [is active again](checker-corrections.md).

## Repair under a full cap

A copy needs its target powered, so it must displace a server that is being read. Holding that slot for a whole
repair would stall reads for hours, and the stall budget alone can defer a repair for longer than the cap lasts.
Turns of 6 minutes after at most 20 bound both. On 8 servers under a cap of 3, a small repair ended after
23 minutes instead of never, and the slowest read took 183 s.

## A spare stream that was not yet replaced

`PartitionOfTheControlHostsCausesNoFailover` passed on 600 servers at `48dfbf5`, and fails there now: 695 volumes had one write of up to 12.3 s. The instance with 12 servers passes. This is open.

The logs of that site are small, and a group changes a member about every 45 s. A trace of two such volumes shows that each sealed its spare stream within a second before the partition, and deferred the replacement by about 5 s, as
large clusters do. Without etcd it then had one stream. From about 50 s later its writes waited for admission, until etcd returned. The likely cause is that this one log had filled, which the trace does not show.
The preference for spinning log disks after a failure plays no part: the result is the same without it. Sealing the old spare only together with the opening of its replacement should restore the second pair, and was not tried.

On the same site, the partition between a rack and the other racks still passes its limits. The return of power under a shed was not measured again.
