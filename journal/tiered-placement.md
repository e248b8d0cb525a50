# Tiers of disks and servers

Figures are estimates of [the flow model](flow-model.md) with steps of 60 s, `sas-10k`, three racks and one run each, unless marked. Seeds 31 and 41 were used for tuning.

## Problem

`provider-week` saved 39 to 41%. [Its causes](provider-energy.md): a limit of six volumes on a disk spread the first homes over 6 servers where 5 suffice,
and every disk had a volume that is read at night. The [local search](learned-placement.md) moved one set of runs at a time, and needed a gain from each.
A disk sleeps only when its last hot volume has left, and a server joins the shed reserve only when all twelve disks are clear, so it never got there.

## Design

1. A new server starts only when the others are full. Snapshot stores use the headroom of their volume's disks; otherwise they all went to the last server, and kept it busy.
2. Each run gets one of three tiers from the wakes of a disk that is full of such runs. That favours large volumes: four bursts a day are affordable for three volumes on a disk, but not for thirty.
3. One plan assigns all runs of a cell. The cost function only accepts or rejects the whole plan, so steps without a gain of their own are no obstacle.

The search, its undo log and the learned price of a busy server are deleted. The moves keep their space map between calls. They visit a volume's runs when it has changed,
during a repair, and every five minutes for spreading. A call still reads one summary of each volume. The fault simulation compares its moves with those of a full scan.

## Results

`provider-week` on 12 servers, seed 43, which chose nothing. `always-on` draws about 688 W.

| Version | Disk W | Disk saving | Cluster saving | Volumes on target |
| --- | --- | --- | --- | --- |
| `eeff6f2` | 401 | 41.7% | 29.0% | 96.2% |
| Tight packing alone (`consolidate_volumes=false`), with the volumes' own allowances and fewer log groups | 385 | 44.0% | 34.5% | 100% |
| And the tiers | 382 | 44.5% | 33.9% | 100% |
| And the flow model's earlier change of logs, and no plan before the peak | **366** | **46.8%** | **35.6%** | 100% |

The overflowing logs of the model inflate the two middle rows. The first row lacks the spin-ups of second homes for moves, so it is too low.

A week on 24 servers, seed 31, fell from 832 to 716 W: from 39.5% to 47.9% of the disk energy, and from 28.4% to 39.0% of the cluster's, with no failed gate.

The tiers gain more in a larger cluster. This is one run of 60 hours on 60 servers, seed 41, with log groups of 400 volumes. `always-on` draws 3,439 W.

| Mean disk watts | Before: week | Before: weekend | Sorted: Thursday 08:00 to 17:00 | Sorted: the next night | Limit |
| --- | --- | --- | --- | --- | --- |
| Reads and forecast | 1,314 | 1,099 | 1,388 | 979 | 1,205 |
| Standby and shed reserve | 338 | 364 | 226 | 246 | 197 |
| Reclaim and boots | 80 | 34 | 153 | 40 | 80 |
| Spent start/stop budgets | 146 | 203 | 18 | 70 | |
| Logs, stall budget, migration, timeouts | 134 | 134 | 27 | 63 | |
| **Total** | **2,012** | **1,834** | **1,812** | **1,398** | **1,482** |
| Powered servers | 43 | 43 | 33 | 30 | 27 |

The limit is the weekly mean of [the arithmetic](provider-energy.md#the-limit), which has no warm tier. Those 60 hours saved 46.1%, with the unsorted first day and the sort. No window was violated, and every volume met its target.
**No week was run on 60 or more servers.** Continuing the two sorted columns gives 52% for the first week, and 55% for later ones.

| Other workloads, seed 31 | `eeff6f2`, W | Now, W | Note |
| --- | --- | --- | --- |
| `office-week`, 24 servers | 438 | 452 | The volumes' own allowances cost about 6 W. Before those, and without the spin-ups for moves in the model: 445. |
| Aged and unlabelled, 12 servers | 290 | 302 | Likewise: 293. The search joined the parts of grown volumes. |
| `provider-hard-day`, 12 servers, seed 853, steps of 10 s | | 435 | 98.7% of the volumes meet their target, which fails the gate. `resident_load_weight=1` gave 99.1% and 442 W; one run does not justify it. |
| The trace fleet, request level, seed 1 | 455 | About 545 | The mean of its first 5.5 days, with the volumes' own allowances and with plans before the peak. The final version with `target_each_volume=false` drew 531 W in the first 36 hours, against 527 W. So the allowances probably cause most of the loss; no whole week confirms that. |

At request level, a sort of a tenth of the data on 12 servers (seed 42, Wednesday 02:00 to 04:00) left 0.16% of the reads slow, and violated no window.

## What failed

| Attempt | Result |
| --- | --- |
| Move the volumes without any request after two hours, before the first peak. It is in the commit "Sort first homes into hot, warm and cold tiers". | 60 servers, hours 0 to 39: 2,119 W against 1,992 W without. It powers every second home for one more night, and spends the first day's start/stop budgets. On 24 servers it gained 11 W over two days. The leader has no record of attachment, so it used an hour without requests. |
| Ignore the verification of the other homes, as the flow model did | The drop of a moved home wakes the disk of the second home. With that in the model, those disks made a cycle for each move, overdrew their budgets, and kept all 25 servers powered for two days: up to 1,200 W on 60 servers. They now keep spinning between moves. |
| An overdrawn disk alone keeps spinning | The disks of a server overdrew in turn, so it was never released. Now the budget of any disk holds all exhausted ones. |
| A move needs a whole cycle of credit on the other home | Reclaim leaves less than that on the first day. Two blocked servers stopped the exchange, because every disk waits for the space of another. A plan took two nights instead of four to eight hours. |
| Power only a fifth of the servers for verification | The same energy for each hour of copying, and more boots |
| A new plan every hour | Estimates drift, and each plan undid part of the last. A plan now runs until it ends or stalls, and the order of the servers follows the previous tiers. |
| The core by the count of volumes | It moved to the cold server, and the next plan moved 20 disks of data. |
| Plan before the peak is known, only to compact | The trace fleet spent 30 W on moves in its first 12 hours, for no gain. |
| In the flow model, report a log's fill ahead of time | Large log groups overflowed with steps of 60 s, which booted every server: 47 boots in 3.5 hours on 60 servers. A lead of 3 or 7 steps did not help. A lower limit for the leader did: no such boot, and 1,944 W instead of 2,099. |
| Tiers from wakes alone | The trace fleet (request level, seed 1) rose from 455 to 508 W. Its disks spin for the stall budget, and 93% of its bytes counted as cold. The stall price is now part of a run's heat. |

## What stands in the way

- **The first day.** Nothing tells an archive from a share before one peak, and the sort then costs about 1,000 W for nine hours on 60 servers, most of it on the disks of second homes.
  A drop that could wait for the next catch-up would remove that part. So would sorting into empty servers, which needs no exchange of space.
- **Small clusters.** Five servers of first homes need three more for the shed reserve, also when one of them is cold. The racks keep a third of the cold data off that server.
- **Reclaim and logs** cost more at the peak than the cold tier saves.
- **Not built:** placement by tenant, of which the cluster has no record; tiers for a new volume's first placement; joining the parts of a grown volume; and wider first homes
  for a hot volume than spreading gives it, so a lost second home can still overload it.

## Imports

The seven unwritten runs ahead of a sustained writer move to separate disks, which copies nothing. Preallocated volumes, as in `benchmarks/bulk.py`, have no such runs.
One request-level run each of `bulk-day --nodes 12 --start-hour 48.5 --hours 0.75 --set disk.capacity=120G manager.max_offloaded_size=16G` imported 65 GB at 307 MB/s,
against 276 MB/s with `policy.spread_volumes=false`. That is near the 311 MB/s of the manager's link. The disks are small, so the import also spans several without striping.
A whole import on full-size disks, and several at once, were not measured.
