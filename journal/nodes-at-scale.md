# Nodes, gateways and etcd with 30,000 attached volumes

## Problem

`benchmarks.metadata_load` with 100 nodes, ten gateways and 30,000 volumes, at `eeff6f2`: 12,260 clients exceeded the handshake's timeout, and
28,298 after a cold start. On 600 real nodes etcd used 3.9 to 5.5 cores, for 1,200 `VolumeState`s and 19,500 read keys a second.

All other figures are from four cores of a host with a load average of 20 to 130, shared by all processes and clients. They are single runs.

## Where the time goes

| Phase, now | 50% / 90% / all, s | CPU seconds: etcd, nodes, gateways, controllers | Those over four cores, s |
| --- | --- | --- | --- |
| Attach, read and write | 30 / 42 / 45 | 56, 72, 17, 5 | 37; the clients take 4 more |
| Cold start | All: 86 | 116, 104, 4, 30 | 63 |
| A node with 600 managers is killed | 2.2 / 2.8 / 2.9 | 4.0, 3.7, 1.4, 1.1 | 2.5 |
| One that also has the logs of 8,000 volumes | 10.6 / 11.6 / 12.4 | 18, 23, 3, 4 | 12 |

The cores were busy, so there is no long tail, and only less work helps. The cold start waits about 30 s for etcd and the leader. etcd spends 2 to 4 ms on a
volume, over three members and the JSON gateway. The largest part of a node's profile, about a quarter in a cold start, is building and hashing the reports of all its
volumes whenever one has changed.

## Changes

| Finding | Change | Effect |
| --- | --- | --- |
| The verification of etcd compared every key | [Hashes](etcd-verification.md) | Alone: a cold start of 124 s. An earlier run on a busier host took 294 s. |
| 256 recoveries at a time, in the order of IDs, gave each node a few volumes for each request and report | 4,096, ordered by node, in rounds of at least half of that | 124 to 81 s, together with the next row and the incremental plan |
| A volume that opened a stream polled every 2 ms, and one whose barrier waited for etcd every 12 ms. That was a fifth of the nodes' CPU time in a burst. | A notification, and a backoff | Measured only with the next two |
| Each overdue volume reread its epoch | Above 32 of them, one poll of a key that counts the writes of each page. The poll every 2 s uses it too. | 6 keys instead of 123 in a poll without changes |
| Handshakes share their batches, so all of them end late | The timeout counts from the end of the burst | No client refused, in 45 s, or 79 s after a cold start |
| Each written volume committed every 20 to 60 s | [Postponement](../docs/design/protocol.md#reclaim-and-truncation) | etcd 0.50 to 0.53 cores before, 0.31 to 0.48 after, each without the first period. This load writes too rarely to show more. |

## Options that were rejected

| Option | Reason |
| --- | --- |
| Admit a limited number of handshakes in each gateway | 99 gateways have only 300 clients each, so a useful limit would shrink the batches. A volume without a manager would hold its slot. |
| List the changed epoch pages by revision | It takes three requests whenever any epoch has changed, which is always during a rebalancing. |
| A longer commit interval for all clusters | The stored end of a stream detects the loss of both its logs, so small clusters keep their minute. Large ones now trade up to 10 minutes of that, for at most 16 MiB, and only if the controller fails together with the manager and both logs. |
| Have each caller say whether its commit may wait | A log can start to drain afterwards. Checking the conditions at each ordinary deadline keeps every earlier bound. |

## What failed

A killed log host takes one stream from each of 8,000 volumes. Their seals, new streams and re-logging compete with its 600 failovers, which took 28 s at `eeff6f2`, with
17,740 clients. The commit "Delay the replacement of a lost stream in a large cluster" let volumes with another working stream wait 3 to 13 s. It is reverted:

- With 12,000 volumes the failover took 2.0 s, without a run to compare. With 30,000 a first version, which only delayed idle volumes, took 10.4, 17.0 and 19.8 s, and the
  last one 9.1 s, against 12.4 s without it. Re-logging must not wait, and the four cores stayed busy.
- The stream stays open meanwhile. Its test shows that a failover then needs a member of that stream, although the records were copied.

A safe version would seal at once and delay only the opening. Fewer volumes in a log group would bound the burst, at a cost in energy.

## What remains

- Nothing here was measured with 100,000 volumes, and the postponement not on 600 nodes. There it should leave about 100 commits a second for time and 40 for bytes.
- A node still builds the reports of all its volumes, every 5 s and after each change: about 25 µs for each.
- Each starting gateway reads the connections of all volumes. An index by gateway name would cost a second key in each handshake's commit.
- The leader writes the epochs of a failover in consecutive transactions, each after a read, and `LoadVolume` reads three keys in turn.
