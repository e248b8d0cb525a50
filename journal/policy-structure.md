# The structure of the policy

## Problem

Eleven passes mutated the 101 fields of one model, so a reader could not tell which pass owned a field, or whether it
held this plan's value. 135 constants were spread over the files, and mean log fill was computed five ways.

## Options

| Option | Verdict |
| --- | --- |
| Group each pass's fields inside the disk, node and volume structs | Not built: any pass could still write any field |
| Each pass reads a constant model and returns its own tables (chosen) | The compiler enforces the owner. The driver merges the demands for nodes. |
| Give each pass only the results that it needs | Not built: several passes read results of later passes from the previous plan |

The constants are one constant object. `policy_experiment` replaces its definition at link time, so the product has no
switch for them.

The report of `late-workers` on 12 servers for six hours with a cap, and the output of 150 fault seeds, were identical
before and after. The first attempt differed in the final reclaim: a flag that the shared reset had cleared was carried over.

## Rules, each disabled once

Mean disk watts, 24 servers in three racks; 13.5 W are one point of saving. Not every rule was disabled: those for caps,
failures, full logs, scrub and the choice of a log disk were not.

In the simulator, `office-week --start-hour 54 --hours 6`, seeds 301 / 302 / 303, shortly before `ba04d83`. A dash is a run
whose report was not read.

| Variant | Watts | Read p99, ms | Result |
| --- | --- | --- | --- |
| Reference | 633 / 662 / 657 | 17.0 / 17.7 / 17.0 | |
| No queue model for overloads | - / 658 / 665 | - / 17.8 / 17.2 | Kept: seed 301 violates four windows |
| No feedback from slow reads | 633 / 647 / 655 | 17.0 / 18.3 / 17.0 | Kept for [large clusters](large-clusters.md) |
| No longer hold after a recurring overload | 634 / 662 / 655 | 17.1 / 17.8 / 17.2 | Deleted |
| Logs only on the core | 640 / 679 / 655 | 16.9 / 17.8 / 17.1 | Kept: write p99 is 32 ms on seed 302 |
| Twice the load for each log group | - / 690 / 756 | - / 18.4 / 23.3 | Kept: up to ten violated windows |
| A core of four servers instead of three | 631 / 669 / 651 | 16.4 / 17.1 / 16.7 | |
| Managers on the serving nodes | 627 / 625 / 648 | 15.5 / 17.0 / 15.5 | Chosen while the cluster is busy |

In `policy_screen`, weeks of the same seeds at `5f53220`. Differences under about 5 W are noise.

| Variant | `office-week` | `late-workers` | Result |
| --- | --- | --- | --- |
| Reference | 427 | 557 | |
| No start/stop or boot budget | 426 | 554 | Kept: up to 13.6 cycles a day |
| No hysteresis of the bound | 429 | 553 | Kept: cycles that run out cost 20 W instead of 2 |
| No hysteresis of the ranking | 431 | 566 | Kept |
| No longer interval for small backlogs | 428 | 561 | Kept |
| No higher bound for archives | 427 | 557 | Kept for [small clusters](night-energy.md) |
| No discount for volumes that were never read | 427 | 557 | Kept for quiet clusters, by reasoning |
| No longer wait for an unread new volume | 425 | 556 | Deleted |

Two settings changed nothing consistently on a simulated Wednesday (seeds 302 / 303; 545 / 540 W): a reclaim interval of
six hours gave 553 / 536 W, and lazy reclaim after an hour with twice the write buffer 552 / 534 W.
