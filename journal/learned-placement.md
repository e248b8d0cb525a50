# Placement by learned activity

24 servers in three racks, virtual time. *The fleet* is a week of 96 volumes built from seven MSR traces, in the
simulator; `always-on` needs 222.8 kWh. *The screen* is `policy_screen`, which runs the policy on request counts
without queueing. Temporary patches gave it aged volumes and the fleet. 13 W is one point of saving. Seeds 301 to
304 were used for tuning, and every fleet figure is one run. Unrelated changes move its violated windows by about 3.

[Tiers](tiered-placement.md) have since replaced the search that this entry describes.

## Problem

The fleet saved 48%, because nearly every first home spun all week. Consolidation moved whole volumes by fixed
thresholds, whatever that cost. An aged weekend took 23.3 to 25.1 kWh, against 20.1 to 20.9 when fresh.

## Design

A concave estimate of each disk's and server's watts drives a local search. A disk sleeps only when its last hot
run has left, so the search tries sets of runs. Hot runs stay on their own server: one partner then verifies all
moves, and a volume keeps no further server busy. A global sort was not built, because it moves nearly all data.

## Synthetic workloads

Mean disk watts in the screen, seeds 301 to 304. The first four columns are weeks, and the others 96 hours, unlabelled.

| At `0009eaa` | `office-week` | Aged | Unlabelled | `late-workers` | `night-pollers` | `moving-hot-set` | `shifting-schedule` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Default** | 441 | 469 | 493 | 557 | 600 | 602 | 547 |
| No consolidation | 467 | 520 | 523 | 576 | 633 | 592 | 557 |
| Only within servers | 466 | 508 | 516 | 566 | 623 | 603 | 550 |
| Volumes move after 2 hours, not 18 | 431 | 460 | 491 | 563 | 614 | 614 | 546 |
| No stripes for small volumes, and no weight of volumes for the core | 435 | 464 | 494 | 564 | 609 | 597 | 545 |

Consolidation loses 10 W on `moving-hot-set`, whose history predicts nothing.

Earlier versions, each with one change:

| Change | Result |
| --- | --- |
| Charging a copy twice its disks' energy, not four times | `late-workers` moved 95 TB for 614 W, against 40 TB for 583 W |
| The full price of a reserve server, not half | Unlabelled: 40 TB and 514 W, against 22 TB and 504 W |
| First fit for growth and for new volumes | Aged: 472 W against 461; fresh: no change |
| Volumes under half a disk on shared stripes of four disks | +9 W labelled, +29 aged, +11 unlabelled, +8 `late-workers` |
| Volumes under one disk on servers of their own, striped | +11 W labelled, +16 unlabelled, -4 `late-workers` |
| Moves at the peak too | -5 W labelled, +4 aged, +13 unlabelled; latency not measured |

A model had predicted 1.3 to 2.5 points for small volumes in the core from their creation. That did not appear.
Only volumes of up to 64 GiB are grouped, for the sake of their bursts, and the core prefers servers with many volumes.

Volumes first moved after two hours. In the simulator, the first 13 hours of an aged Wednesday then took 7.81 kWh
and violated two windows, against 7.08 kWh and none without consolidation. The moves were unfinished in the morning,
and had used up start/stop budgets. They now wait for 18 hours.

From Friday 00:00 for 84 hours, unlabelled, before that delay, the screen drew 17.9 W a server on 100 servers and
18.4 on 24. On 600 servers, planning the moves took 35 ms at the median and at most 143 ms, on a busy host.

## The fleet

With no sleep at all, queueing violated 66 of 407 windows. So latency was the harder part, and
[overlapping fills](reordered-scans.md#overlapping-fills) were one cause. *The limit* is the first reads a day below
which a disk sleeps. Rows differ from the named row by one change, apart from unrelated commits.

| Variant | kWh, seeds 301, 302 | Violated windows of 407, 382 |
| --- | --- | --- |
| `c370277` | 116.7, 116.2 | 65, 66 |
| The same, all volumes striped over 12 disks | 116.4, 116.0 | 44, 46 |
| Disks that expect under 20 stalls a day sleep; no consolidation | 93.2 | 86 |
| No sleep or second homes; small volumes striped; fills fixed | 113.3 | 36 |
| A: those stripes and fills, consolidation and a limit of 4 | 80.4 | 47 |
| A, all volumes striped over 4 disks | 82.0 | 44 |
| A, logs avoid hot disks | 80.9 | 40 |
| B: that, mirroring, no handover after a burst, and a read holds its volume for 2 minutes, not 10 | 78.5, 77.3 | 38, 28 |
| B without mirroring | 77.8, 76.7 | 42, 37 |
| B with handovers after bursts | 79.0, 78.4 | 39, 29 |
| B, limit 6 | 73.0, 72.4 | 43, 29 |
| That, and a quota of an eighth of the cache for each volume's new blocks | 72.3, 70.8 | 42, 33 |
| C: B, limit 8 | 69.5, 71.6 | 41, 34 |
| C, a core of half the servers | 73.3, 74.5 | 41, 26 |
| C, small volumes on 8 disks | 69.7, 70.9 | 50, 34 |
| C, a read holds its volume for 20 minutes | 73.4, 73.8 | 43, 31 |
| C, other volumes are the prior for 8 leading runs, not 4 | 69.1, 70.8 | 38, 30 |
| **That, limit 4.5, and twice the minimum gain of a move** | 74.6, 73.9 | 37, 29 |

At `0009eaa`, with the chosen values, seed 301 took 74.4 kWh and violated 41 windows, one more than a tenth.

The cache quota was the wrong guess that scans evict the other volumes' bursts; it was not kept. In the screen:

- Without a minimum gain, cheap moves chased noise: 45 TB moved in a cluster of 9.5 TB.
- Leaving the cold disks of an awake volume in standby tripled the stalled windows, from 20 to 63, for 4 W.
- Without the prior for leading runs, 26 windows stalled instead of 20, at 18 W less.

The limit knowingly spends windows. It therefore applies only while queueing alone misses the target.

## Rebuilding a server

All disks of one of 12 servers fail at the peak of unlabelled `office-week`, with disks of a tenth of the size.
Minutes until every run has two copies; the first row is read from the timeline, to within 3 minutes:

| Variant | First homes lost | Second homes lost |
| --- | --- | --- |
| Before | 40 | 40 |
| Striped targets; a volume reads each source once at a time | Not measured | Over 43 |
| A node reads each source once at a time | 41 | 32 |
| **And 16 copies a node, not 8** | 35 | 33 |

That extrapolates to 5.5 to 6 hours at full size, against a goal of 4. Read p99 in the window of the failure rose
from 22.5 to 24.0 ms, and from 16.0 to 18.2 ms. The copies already went to three servers. All of them read the one
partner, whose disks also serve the clients, so a faster rebuild needs several partners for each server.
