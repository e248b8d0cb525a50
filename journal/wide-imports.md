# Wide imports

Figures are from virtual time with `sas-10k` disks and three racks, one run of seed 1 each unless stated. `docs/performance.md` has the final ones.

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

## Not built

| Design | Why |
| --- | --- |
| Writes that skip the logs | With 16 MiB in flight, all writes are in one run, so the import would get one disk: 160 MiB/s against 585. It helps only together with stripes of a few MiB. A narrow writer would need 2 device bytes instead of 4, but it is limited by its home disk, not by its logs. |
| Stripes of a few MiB | Runs of that size exceed the volume's state and a disk's list of homes. A permutation of the address space keeps the runs, but changes every interface that has offsets, and makes all runs of a stripe equally hot. |
| Removing `manager.max_reclaim_mib_per_second` | The default never used it. No run on a link below 10 Gbit/s has shown that it is unnecessary there. It also applies to direct reclaim, one request at a time. |
