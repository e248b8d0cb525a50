# Overload is no fault

## Problem

At `b278678` a slow answer counted as a failure, and the remedy, a failover, added load. On 24 real nodes with 2,400 attached volumes
on four cores, killing one node with 600 managers caused 5,827 failovers and 33 broken links in two minutes, and as many in the next
two. With 48 busy loops beside a write burst on nine nodes, and no fault, there were 6 broken links and 120 failovers.

Three paths led from slowness to a failover:

1. The probe of etcd waited in the node's own queue, behind the requests of hundreds of volumes, and timed out.
2. A process with late timers counted their lateness as its peer's silence. A peer was "busy" only if it had answered in the last 500 ms
   of real time, which a starved process cannot observe.
3. The heartbeat timeout was the same 1.75 s, however late all heartbeats had been.

## Options

| Option | Assessment |
| --- | --- |
| Never fail over for etcd | An earlier prototype did. A node that is really cut off from etcd then keeps volumes that cannot commit. |
| Never fail over if most nodes complain | The availability checker requires that a volume serves if any node reaches everything. It became a delay of 15 s. |
| Count complaints among all nodes | Only nodes with managers use etcd: 9 of 200 in one run. A survey of the others answers a second too late. The leader's own read latency is the better peer, so it is the main signal. |
| A token bucket for link failovers | It would also slow the real ones. Chosen instead: each link that recovers within 5 s doubles the timeout of all links. `controller.max_concurrent_recoveries` still bounds the rate. |
| A moving average of the lateness, as in TCP | It forgets within seconds, and the gaps of a starved process are heavy-tailed. Chosen: the maximum over 15 to 30 s. |
| Replace `TCP_USER_TIMEOUT`, which also resets a connection to a peer that has not read for 3 s | Not changed. The calls on it have timed out by then, and the reset discards their queued data. The burst passes without it. |

## What failed

The first version also extended the timeout while all nodes were overdue. Two tests failed: in those 7 s the leader assigned a new volume to a
node without power. That case belongs to the `IsolationDetector`, which suspends all assignments, so the extension now needs one responding node.

## Cost

A node that was late in the last 30 s, and then stops silently, is failed after up to 7 s instead of 1.75 s. A killed process still refuses
connections at once. A shortage that starts with a stall of over 1.25 s on a few nodes looks like a pause, and they fail once.
A new leader has no history of lateness.

## Results

Real processes on four cores of a host with a load average of 100 to 230. The changes were measured only together with
[batching](metadata-batching.md), which has the figures of the killed node.

| Write burst beside 48 busy loops | Runs | Broken links | Failovers | MB/s |
| --- | --- | --- | --- | --- |
| `b278678` | 1 | 6 | 120 | 12.5 |
| Now | 2 | 0 | 0 | 7.8 and 10.0 |

The other load on those cores differed between the runs, so the rates are not comparable. With 24 busy loops in one session, `b278678` passed.

In virtual time, each half alone matters. Of the 22 overload seeds among the first 1,000, 15 fail without the extension of the timeout
(`fail-late-node`), and 9 without batching (`send-each-volume-alone`).
