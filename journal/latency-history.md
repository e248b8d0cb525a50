# A latency history for each volume

## Problem

An operator could not answer "my volume was slow an hour ago". The leader had only each manager's count of slow reads, without a
time, a duration or a cause, and it lost that count at a failover. Nothing measured the writes of a volume. With 30,000 volumes, a day
in minutes has 43 million points, and the leader was already above its memory target.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who measures | The gateway. The manager's response names the longest phase and the disk. | The manager cannot see a failover, a retry or the network, which cause the longest delays. Its reports also pass through the leader's loop. |
| Where it is stored | Files on each controller, written by a thread of their own | etcd and the leader's memory: gigabytes. The nodes: a server that is off cannot answer, and a write would keep a disk spinning. The gateways: a query would go to every hypervisor. Only Prometheus: 30,000 histograms make a scrape unbounded. |
| Surviving a failover | The leader forwards each batch to the standbys, and a query takes each point from the copy with the most requests | Synchronizing the copies needs a protocol, and only closes gaps that a query already hides. Replicating closed files would lose the minute of the failover, which is the one that matters. |
| Layout | One immutable file for each minute, with an index that has each volume's rank | A file for each volume needs 30,000 small writes a minute, and a search for the slowest would open them all. |
| Percentiles | The histogram is stored, so any period has its own percentiles | Stored percentiles cannot be merged. |
| Ranking | The time beyond the target | A count ranks fifty reads of 25 ms above one stall of 15 s. |

## Results

`history_cost DIRECTORY 30000` gives every volume 4.5 requests a second, which is the peak of the target, in every minute. One run on a loaded host, from the
page cache.

| | 10 volumes | 30,000 volumes |
| --- | --- | --- |
| Files of a day | 3 MiB | 8.8 GiB, at 220 bytes for a volume and minute |
| The store's thread, for each minute | 2 ms | 3.6 s |
| One volume: an hour, a day | 0.8 ms, 59 ms | 1.0 ms, 42 ms |
| The 20 slowest volumes: an hour, a day | 12 ms, 205 ms | 75 ms, 1.3 s |

The default of 8 GiB thus holds 22 hours of an uninterrupted peak. An open minute is about 7 MB of encoded samples in each controller, and at most two are open. The
leader's loop only copies and forwards those bytes. Neither was measured in a running leader.

The commands, from `benchmarks/provisioning.py` with those files in both controllers of six real nodes on two cores; the median of five, in ms:

| | 10 volumes | 30,000 volumes |
| --- | --- | --- |
| `volume latency NAME --from 24h` | 90 | 118 |
| `volume latency` | 41 | 135 |
| `volume latency --from 24h` | 156 | 1,980 |
| `power report --by-label` | 205 | 461 |
| `volume set-replicas` | 80 | 101 |

The search over a day reads 0.9 GB of indexes in each controller. An hourly index would remove that; the dashboard offers at most six hours instead.

## What failed

- The first write of a connection during a failover had the cause `overlapping_write`: its time passes in the attachment, before its own call
  begins. The gateway now compares the route change with the request's issue time, and `attach` is a cause.
- The manager keeps only the last reason for which a request has queued, not one for each request. Two kinds of waits within one request's
  queue time can thus get the later one's name.
