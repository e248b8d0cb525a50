# Incremental plans

## Problem

Each change started a plan that visited every volume: 55 ms for 30,000 on a quiet host, and 105 ms on a loaded one. With 600 real nodes
something always changes, so the policy's thread took 42% of the leader's 0.87 cores. The targets are 10 ms and 0.5 cores.

All figures are CPU times on a host with a load average of about 100, from `plan_cost 600 30000 READ_PERCENT MINUTES`, one run each.

## Options

| Option | Result |
| --- | --- |
| A deadline for each volume, as [proposed earlier](leader-at-scale.md#the-cost-of-a-plan) | Not built. Each timer of each pass would have to name its deadline, and a forgotten one is a silent error. |
| Add the changed volumes to the last full plan, and subtract nothing | Not built. No reference could equal it. |
| Counts for each disk, which a visited volume adjusts | Not built. A maximum cannot be subtracted, and sums of doubles would drift from the reference. |
| **The terms of each volume, kept for each disk and node; a full plan every 30 s** | Kept. A changed key is merged again in the order of the IDs, so its total equals that of a full plan bit for bit. |

The periodic full plan replaces the deadlines. An idle volume is therefore still visited, but twice a minute instead of six times a second.
The stall budget ranks all disks against each other, so only the full plan spends it.

Up to 1,024 volumes every plan is full. That takes about 2 ms, and leaves the decisions of the clusters on which the policy was tuned unchanged.
The plan checker of the fault simulation sets that limit to 0. Its reference updates the same volumes, but rebuilds every total. It thus
checks the totals and their invalidation, and not the effect of learning up to 30 s late.
The mutation `plan-ignores-disk-changes` fails 2 of the first 60 seeds.

The effect of late learning is small. The flow model ran `provider-week` on 30 servers and 1,500 volumes, from hour 64 for 7 hours, with steps of 5 s and seed 77, once each:

| | Full plans | Incremental plans |
| --- | --- | --- |
| Disk energy, kWh | 7.412 | 7.421 |
| Reads over 1 s | 1,748 | 1,719 |
| Violated windows | 0 | 0 |

## Result

The benchmark now plans every 250 ms. A volume that is read reports every 5 s, and each other one once a minute. A real node reports a volume with
a backlog every 5 s, so the row for 90% is the closer one for a provider.

| Step | Read volumes | Incremental plan, p50 / p99 | Full plan, p50 |
| --- | --- | --- | --- |
| Before | 10% | | 105 ms |
| The totals | 10% | 10.5 / 13.4 ms | 137 ms |
| A cheaper log disk is searched only in a full plan | 10% | 7.8 / 12.2 ms | 155 ms |
| The same | 90% | 19.8 / 26.6 ms | 221 ms |
| With the tiers and the avoidance of slow parts | 10% | 11.1 / 15.7 ms | 185 ms |
| The same | 90% | 19.3 / 24.3 ms | 224 ms |

**The target of 10 ms is missed.** A changed volume costs about 10 µs, mostly for cache misses in six sets of totals.
A full plan is slower than before, because it stores the terms. At four plans a second that is 5% to 9% of a core (computed), against 37% measured before.

What remains in an incremental plan is the passes over 7,200 disks, and four loops over contiguous tables of the volumes in `LogPlanner`.
A deletion and every plan under a cap are full.

## The allocator and the memory of the totals

`plan_cost` used glibc's `malloc`, which was 13% of its profile, while the controller uses mimalloc. **Most of the gain below corrects the measurement, not the product.**
The rest comes from keeping the totals' memory across full plans, reserving the tables of disks, and prefetching a volume's terms. The checksums of the plans are equal.
Medians in ms of two or three alternating runs, at a load average of 70 to 100:

| Read volumes | Plan | Before | Before, with mimalloc preloaded | After |
| --- | --- | --- | --- | --- |
| 10% | Incremental | 12.9, 8.9, 12.4 | 8.0, 5.9 | 8.3, 6.9, 5.2 |
| 90% | Incremental | 21.3, 19.5, 21.3 | 14.9, 14.7 | 12.0, 13.6, 14.5 |
| 10% | Full | 277, 160, 201 | 142, 91 | 122, 130, 84 |
| 90% | Full | 244, 203, 245 | 139, 144 | 137, 139, 107 |

The target of 10 ms holds for 250 changed volumes, and **is missed for 1,350**. There, replacing terms and merging their keys again takes a third of the time, and no other part over 5%.
A copy of each volume's terms would skip the unchanged ones. I did not build it, since it would double the memory of the totals.

## The flow model

**A week of 600 servers still misses its hour.** I expected the plan to be its limit, but with one plan in each step of 60 s it was 8% of the
profile, and each of those plans is full. By day most volumes change their streams in each step. The profile is flat:

| Part, by day, before the changes below | Share |
| --- | --- |
| Storing, decoding, counting and copying `VolumeState`s, and rebuilding layouts | About 25% |
| The model's volumes | About 17% |
| `PlanMoves` | About 12% |
| Encoding reports for their hashes | About 7% |

A change of the streams now keeps the layout and the occupancy of the homes, and `ReportFilter` hashes the fields without encoding them.
With the other changes of the leader, three hours by day on 200 servers took 162 s instead of 174 s, with their setup, in one run each. That is within the
noise of this host. I did not repeat a week.
The next step is a model that moves a log group without a commit for each of its volumes. [That is done](flow-model.md#a-faster-step).
