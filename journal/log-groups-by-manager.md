# Log groups that follow the manager

## Problem

At full size each manager's node appended to about 38 others, because a volume joined whichever group was lightest. No two messages shared a packet.
The guess was that one pair for each node would remove most of the 1.8 bare ACKs of a request, and part of its CPU time.

## Design

`LogGroupAssigner` balances nodes over the groups, and a writing volume uses the group of its planned manager. The count of groups and their disks are unchanged, and no manager moves.

| Option | Result |
| --- | --- |
| Every volume follows its node | Rejected by reasoning. New groups appear while volumes are created, so each creation would move about one existing volume, at one commit each. |
| Only writers follow; idle volumes move above a group load of 1.1 | Chosen. 10,000 creations move no volume in the unit test. |
| Follow the current manager instead of the planned one | Rejected by reasoning: each creation and handover would open its streams twice. |
| Only nodes with up to 0.2 of a group's load | The first version. Many nodes of the run below were near that limit. It now grows to 0.5 with ten groups. That step has only a unit test. |
| Balance volume by volume after a leader change | Moved 106 of 10,000 volumes in the unit test. A new leader now infers each node's group from its streams. |
| Prefer a group with a member on the node | Not built. Only two of a group's nodes can have an active member, and each change of its disks would move their volumes again. |

## Measurements

The peak of `office-week` with TLS on 144 real nodes and 24 gateways, 21,683 requests/s, on one machine of 32 cores with disks on tmpfs. Both release builds had
`group_writes_per_second` lowered to 1,000, to get more groups. Seconds 30 to 60 of three alternating runs. The second column has the first version, and also
[sends overlapping writes at once](overlapping-writes.md).

| | Before | After |
| --- | --- | --- |
| Logger nodes for each of the 47 managers' nodes, earlier streams and spares included | 11.4, 8.7, 11.2 | 8.8, 9.1, 8.9 |
| CPU µs of gateways and nodes | 462, 478, 478 | 484, 461, 486 |
| Packets | 8.80, 8.74, 8.73 | 8.59, 8.73, 8.74 |
| Wakeups | 4.46, 4.38, 4.33 | 4.15, 4.60, 4.35 |
| Write p99, ms | 17.6, 16.8, 18.0 | 14.8, 14.0, 14.8 |

**No gain in CPU time or packets was shown.** The groups were still forming, and that cluster has too few of them for a fan-out of 38, so only a run at full size can decide.
The gain at p99 is probably that of the overlapping writes.

Energy: `simulate --model flow --workload provider-week --nodes 120 --racks 4 --volumes-per-server 20 --flow-step 60 --start-hour 24 --hours 24`, seeds 801 to 803, first version.
The disks took 103.3, 106.8 and 116.2 kWh before, and 104.0, 105.8 and 109.8 after. The worse seed costs 0.7%.

## Bare ACKs are not caused by sparse flows

Five seconds of packets on 24 nodes, about 17,700 requests:

| | Data segments | ACKs within 30 ms of the data | Later ACKs |
| --- | --- | --- | --- |
| Default | 112,711 | 26,338 | 1,328 |
| `TCP_QUICKACK` cleared before each send | 111,272 | 24,548 | 2,554 |

Few ACKs wait for the timer, and the socket option barely changes their sum. That matches Linux's rule of an immediate ACK once more than
one full segment is unacknowledged, which denser connections meet more often. So **6.5 packets are out of reach with TCP**: data segments alone are 6.9 to 7.1.
Only a read lease, which needs a bound on clocks, would remove messages. The profile is as flat as [before](cpu-time-of-a-request.md): 46% kernel, 28% spindown and 16% OpenSSL.
