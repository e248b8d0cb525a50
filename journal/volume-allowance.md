# A stall allowance for each volume

Virtual time, 12 servers in three racks, `sas-10k`, one run for each figure. "Flow" figures are [estimates](flow-model.md) with steps of 60 s.

## Problem

`provider-week` failed its volume gate: 96.5 to 98% of the volumes met their own p99, of the required 99%. The stall budget knew only the reads of the whole cluster.
Listing each volume's reads, slow reads and stalls showed three groups:

| Run | Volumes that missed | Cause |
| --- | --- | --- |
| A week, flow, seed 31 | 9 of 492. All had 1,240 to 1,480 reads. | They are archives that a guest reads hourly. That allows 13 slow reads a week, and one stray burst has 20. |
| Friday evening and night, request level, seed 8 | 9 of 360, with 1,000 to 4,000 reads | One or two stalled bursts each |
| Three peak hours, request level, seed 41, and `provider-hard-day`, seed 31 | 3 of 410, and 2 of 375 | No stall; see [below](#misses-without-a-stall) |

## Decision

Each volume keeps decayed totals of its reads, stalls and other slow reads in its stored history. An idle volume holds its disks unless it can afford three times
an expected wake within 80% of its allowance. It stays `sleeping`, so its server can still be in the shed reserve.

| Run | Before | With the allowance |
| --- | --- | --- |
| `provider-week`, flow, seed 31: volumes on target; disk W | 98.2%; 405 | 100%; 409 |
| The same: reads over 1 s; W of spent start/stop budgets | 4,501; 15 | 1,691; 5 |
| Friday evening and night, request level, seed 8, also with fewer log groups: volumes on target; disk W; reads over 1 s | 97.5%; 413; 1,507 | 100%; 419; 28 |
| `office-week`, 24 servers, flow, seeds 501 / 502: disk W | 447 / 448 | 449 / 454 |

| Option | Result |
| --- | --- |
| `sleep_volumes=false` | Also holds the gate, for 25 W instead of 4 |
| A quota of stall episodes | Not built: it does not bound a share of the reads |
| An allowance for every volume | Not built: a volume with 50 reads a week could never sleep. Below 500 a week it is not applied, which is half of the gate's threshold because the rate is an estimate. |
| Without the condition that wakes recur in the cluster | A lone volume whose only use began with a stall never spun down again. A unit test showed it. |
| Count only the stalls that the manager reports | Too few: a client with 16 requests in flight queues the rest. All reads of a report with a stall count. |

On the first 60 hours of the trace fleet, the first version cost 25 W of 499, and only raised the volumes on target from 61 to 63%: its volumes miss through their own bursts, whatever spins.
A volume therefore holds no disk once queueing alone has used twice its allowance, and does not override the sleep of cold disks while the cluster's target is unreachable.
With that and [the tiers](tiered-placement.md), the allowance costs 5 W of 528 there, and raises the volumes on target from 73 to 78%. Both runs violate over 10% of their windows: 23 and 21 of 139.

With the first version of the tiers, two request-level runs of `provider-week` on new seeds had every often-read volume on target:

| Servers, start hour + hours, seed | Disk W | Read p99, ms | Write p99, ms | Failed gate |
| --- | --- | --- | --- | --- |
| 12, 113.5 + 18, 851 | 373 | 13.2 | 16.6 | None |
| 6, 50 + 12, 852 | 251 | 15.6 | 18.7 | Eight start/stop cycles of a disk in half a day |

## Misses without a stall

| Source of a read, peak of seed 41 | Reads | Slow |
| --- | --- | --- |
| A home | 3,460,000 | 0.19% |
| A home whose disk takes appends | 286,000 | 4.0% |

Logs prefer the disks with the fewest reads, and so meet the volumes with the smallest allowances. They caused 63% of the slow reads.
[Fewer groups](log-placement.md#fewer-groups) reduce that. A log also leaves the disks of a volume whose allowance queueing has used to 40%; its own gain was not isolated.

The other cause is a hot neighbour. A quiet volume has few cache hits, so it misses on a disk where the busy volume does not: 4.3% of its reads on the hard day.
The drive already gets a command of each volume at once, so the scheduler cannot help much. Only spreading does. At 1.6 times the load of `provider-week`,
from a cold start and before any spreading, 9% of the volumes miss.

## Recovery of the cluster's budget

Two violated windows lowered the bound from 0.3% to 0.002% for a day, and to 0.025% for one or two more. It now returns to 0.1% after six hours without a violation.
Windows earn 1%, so the debt is still repaid. On unlabelled `night-pollers`, five days, flow, seeds 831 / 832, it gained 0.7 / 0 W with the same 2 / 1 violated windows.
Neither run had a night with several violations, for which only the unit test shows the effect.

## Not built: a limit on a disk's wake rate

The proposal was to keep a disk spinning if its wakes would exceed its start/stop budget. Its aim was the volume gate, and the allowance already holds the disks of hourly readers.
On the others, by arithmetic, every sleep of more than a minute saves energy, and the budget bounds the wear.

## The class `spinning`

It is `latency` without powered second homes, I/O priority or protection from a cap. Its volumes are `reduced`, so their servers leave the shed reserve, and their logs stay readable.
