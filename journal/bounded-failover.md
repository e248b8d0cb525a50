# A failover time that does not depend on the volume's history

## Problem

Only live ranges were bounded. A sleeping volume that overwrote a 256 MiB ring at 600 writes/s kept every record for
12 hours. The recovery of 24 million records held both members' indexes, their union and two copies of it (5 GiB), and
sorted them without yielding. Its node missed heartbeats, and each successor failed in the same way.

## Options

| Option | Result |
| --- | --- |
| Count records toward the backlog bound, and nothing else | Not built alone. The ring would wake its homes every 2.2 hours for 256 MiB. |
| Make the pins exact from a quarter of the bound | The pins were only lower bounds, so dead records held back truncation for no reason. This needs no I/O. The ring stays at 2.0 million records. |
| Release the older half of each stream if 7 in 8 records are dead | Needed when a few old records stay live. A unit test with one such record stays under half of the bound and wakes no home. |
| Serve before the maps are complete | Not built. Reclaim, lost ranges and the allocation map would all need to handle partial maps. |

The first three are combined. The recovery now keeps one list of 32 bytes a record for both members, receives the index as
packed varints, and merges records in any order, newest first and grouped by 8 MiB stripes, so that it needs no sort and can
yield at any record. These parts were not timed separately.

## Results

Six real nodes on a host that other jobs overloaded; the manager is killed with SIGKILL:

| History | Failover | Peak memory | Failed nodes |
| --- | --- | --- | --- |
| 24 million trims of 256 MiB, at `135e439` | Not within 240 s | 5 GiB | 32 |
| The same, now | 1.5 s, of which the recovery is 0.36 s | 268 MiB | 1 |
| 7.84 million records that are nearly all live, the most that the default permits | 3.7 s | 691 MiB | 1 |

A node that falls silent adds `controller.failure_timeout_ms`, so the last row would then take about 5.5 s on that host.
Reclaim starts at 60% of the bound, so only a volume whose homes cannot be powered gets there.
