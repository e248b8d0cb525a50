# Wide imports

Figures are from virtual time with `sas-10k` disks and three racks, one run of seed 1 each unless stated. `docs/evaluation/bulk.md` has the final ones.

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

## Half an hour of many imports

Longer runs showed a collapse that 20 minutes had hidden: 36 imports on 24 servers reached 161 MiB/s a server, and then fell to 85. A list of each import's disks, once a minute, showed four causes.

1. A node with a saturated link was taken for a slow one. Its partners then served last homes, so they took logs and first homes for good. Soon no server was left for second homes, or for the shed reserve. The planner now goes by the layout, and bounds the servers with first homes.
2. A log stayed on a disk that reclaimed an import, whose background writes starved: 1 to 3 MiB/s, at which the volume fell asleep.
3. Each narrow writer claimed the disks of its next run at once, which doubled the demand for disks.
4. The false outliers themselves. A node with bulk writes is now late only from 100 ms. Two such events remain in each run on 24 servers.

| Fixes, seed 902 | MiB/s a server in minutes 15 to 30 | Shed reserve too small | Moves |
| --- | --- | --- | --- |
| None | 129 | 53% | 1,018 |
| 1 | 153 | 89% | 1,098 |
| 1, 2 | 153; the mean of the whole run rises from 133 to 142 | 65% | 1,520 |
| 1 to 3 | 166 | 33% | 471 |
| 1 to 4, and pairs that take turns | 152, and 155 with seed 905 | 8% and 6% | 403 |
| The same, and a run moves while under 30% of it is written | 151 and 147, so it was not kept | 9% and 6% | 505 |

The higher rates of the earlier rows used servers of the reserve. Three new seeds then gave 157 to 158, and so did 120 servers.

An overwrite that offered 750 MiB/s fell from 156 to 111 after half an hour. A paced writer has no queue, so it appended to the emptiest pair, which is the one that reclaim reads. Pairs within 5 points of fill now take turns, and the rate stays at 156.

## What stands in the way

| Target | Measured | Obstacle |
| --- | --- | --- |
| Six real imports at 1,600 MiB/s, or 80% of the device | 146 to 171; the device takes 2,400 to 2,650 | With four device bytes for each byte, the device allows about 620, which is half of what two copies need. Six narrow writers allow 960, and reached 650 to 850 in virtual time, with parts of the fixes above, once they have left their first runs. Both need writes that skip the logs. |
| The same, scaled down | 248 to 277 with 160 MiB each and a bound of 128 MiB, and 300 in virtual time | Those loads never leave their first runs, which cannot move, and of which three can share a disk. With 2 GiB each and a bound of 1 GiB, virtual time gives 560, but real processes give the 146 to 171 above. **That gap is not diagnosed.** A guess is the host's allocation of blocks in the sparse files. |
| Every gate of `bulk-day` | All but one: 2 of 96 windows are violated, as many as under `always-on` | No import ran in those windows. Each has a write of 4 to 9 s, so a disk was probably spinning up. |
| Five times a database's rate | Not offered | The simulator stops at 4,000,000 queued requests. At 7,000 writes/s the 64 slots are already always full, so the cluster sees the same load. The rate dips to 1,300 for two minutes while the runs spread, and then stays at 5,700. |
| Bulk readers | Not changed | Backups and scans have only the disks' fair queues. |

`virsh blockcopy --pivot` of libvirt 9 was repeated by hand, with one write through QEMU before and one after it. The volume was identical to the expected image.
`tests/nbd/test_import.py` verifies an import across a killed manager and a power cut.

## Not built

| Design | Why |
| --- | --- |
| Writes that skip the logs | With 16 MiB in flight, all writes are in one run, so the import would get one disk: 160 MiB/s against 585. It helps only together with stripes of a few MiB. A narrow writer would need 2 device bytes instead of 4, but it is limited by its home disk, not by its logs. |
| Stripes of a few MiB | Runs of that size exceed the volume's state and a disk's list of homes. A permutation of the address space keeps the runs, but changes every interface that has offsets, and makes all runs of a stripe equally hot. |
| Removing `manager.max_reclaim_mib_per_second` | The default never used it. No run on a link below 10 Gbit/s has shown that it is unnecessary there. It also applies to direct reclaim, one request at a time. |
