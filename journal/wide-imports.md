# Wide imports

Figures are from virtual time with `sas-10k` disks and three racks, one run of seed 1 each unless stated. `docs/evaluation/performance.md` has the final ones.

## Problem

An import of 1 TB into a new volume on 24 idle servers wrote 610 MiB/s until its backlog was paced, and then 314 (208 to 508 by minute).
Its log groups landed on the disks of its own homes, which were 100% busy, and its manager sent each byte four times. 24 imports totalled
54 MiB/s a server, all through the logs of the core. In `bulk-day` an import shared its log groups with the other volumes.

## Limits

| Resource | Cost of one imported byte | Limit |
| --- | --- | --- |
| The manager's link, relayed reclaim | 4 sent | 297 MiB/s, or more for each copy on its own node |
| The manager's link, direct reclaim | 2 sent | 595 MiB/s, likewise |
| A log pair that is read back | An append and a read on each member, 11.5 ms a MiB each | 43 MiB/s |
| A log pair that is not | An append | 87 MiB/s |
| A home disk | A sequential write | 160 MiB/s |
| A server among many, from memory | 4 sent by a manager, on the 2/3 of the servers that are not the shed reserve | 198 MiB/s, or more for each local copy |

A run has 27 GB, so a sequential writer uses several home disks only if its backlog spans several runs. The logs are therefore its striping buffer.
That gives two regimes. A *wide* writer has at least six pairs, and a backlog of tens of GB, which costs 6 device bytes for each byte. A *narrow* one is paced
so that its backlog stays in memory, which costs 4, and gets the rate of one disk. The planner makes all writers narrow when disks are scarce.

## Steps

Each row includes those above it.

| Change | One import, MiB/s | Many imports, MiB/s a server |
| --- | --- | --- |
| Before | 314 | 54 (24 imports) |
| Own log pairs and manager, direct reclaim, both homes striped | 625 for 12 minutes, then 412 | 80 to 95 |
| Pacing by the fill of those logs, one pass on a disk at a time, the emptiest log first; narrow writers | 585 | 91 (32 imports) |
| Equal shares of the pairs, two requests in flight to a home | | 140 |

The changes of one row were not measured separately.

## What failed

- **Pacing by the live backlog.** Parallel runs share the logs' read time equally, so the oldest finishes last, and a log frees only its oldest records. A backlog of 200 GB
  occupied 500 GB, the logs reached their relocation limit, and the stripe shrank.
- **Pairs in proportion to each writer's rate.** The fastest writers gained pairs and became wide, and their backlogs filled the disks of the others.
- **Striping by the length of the append queue.** A paced writer has no queue, so it used one pair, whose reads starved, which paced it further: 40 MiB/s.
- **Four pairs as the threshold.** With a bound of 2 GiB on 24 disks, a wide writer got 90 to 100 MiB/s, less than a narrow one.
- **Chunks written in the order of their arrival.** Several logs answer in any order, and an overwrite on one disk fell from 145 to 123 MiB/s.

## Neighbours

Half an hour from hour 58 of `provider-week`, 12 servers, from a cold start. The controls are the same builds without an import.

| Build | Load | Read p99, ms | Write p99, ms | Volumes on target | Control |
| --- | --- | --- | --- | --- | --- |
| Before | `bulk-day`: 43 GB in 80 s | 16.6 | 22.6 | 96.0% | 97.8% |
| After | The same | 16.1 | 19.3 | 97.1% | 97.5% |
| Own logs, but homes beside busy readers | An import throughout, 411 MiB/s | 17.4 | 18.1 | 85.4% | 97.8% |
| After: homes on disks without reads | An import throughout, 358 MiB/s | 16.5 | 20.3 | 94.2% | 97.5% |

In a week of `provider-week` in the flow model (12 servers, seed 77), no volume woke for sustained writes, no home moved for them, and no gate failed.
That run has no control, and the model reports no entries by run, so it cannot trigger the spreading of writes.

## What stands in the way

| Target | Measured | Obstacle |
| --- | --- | --- |
| 150 MiB/s a server | 136, and 143 in the last six minutes | Narrow writers keep their home disks over 95% busy, and some share one. A third of the servers take no log or manager, for the shed reserve. Imports that start together first share the core's logs and their first disks, and need ten minutes to drain that backlog. 120 servers were not run. |
| Six real imports at 1,600 MiB/s | 223 from a cold start, against 184 before; 510 after 35 s, in one run with a larger cache | Six narrow writers allow 960. The same four cores reach 758 on `passthrough` disks. Three writers had 120 MiB/s and three had 45, probably on one shared disk: the load never leaves its first run, which cannot move. |
| Every gate of `bulk-day` | 97.1% of the volumes on target, against 99% | The control fails too in so short a run. No whole day was run. A continuous import still costs 3 points, whose cause is not isolated; nothing limits its share of a link. |
| Bulk readers | Not changed | Backups and scans have only the disks' fair queues. |

## Not built

| Design | Why |
| --- | --- |
| Writes that skip the logs | With 16 MiB in flight, all writes are in one run, so the import would get one disk: 160 MiB/s against 585. It helps only together with stripes of a few MiB. A narrow writer would need 2 device bytes instead of 4, but it is limited by its home disk, not by its logs. |
| Stripes of a few MiB | Runs of that size exceed the volume's state and a disk's list of homes. A permutation of the address space keeps the runs, but changes every interface that has offsets, and makes all runs of a stripe equally hot. |
| Removing `manager.max_reclaim_mib_per_second` | The default never used it. No run on a link below 10 Gbit/s has shown that it is unnecessary there. It also applies to direct reclaim, one request at a time. |
