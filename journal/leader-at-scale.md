# A leader for 30,000 volumes

## Problem

At `b278678` the leader planned, placed and answered the API on the loop that renews its term. A plan cost 18 µs for each volume, and a
standby takes over after 1 s of silence, so from 8,130 volumes leaders deposed each other. One mutex serialized all volume operations.
A new leader regrouped the logs of every volume. [The manual](../docs/design/leader.md) describes the result.

All figures are from one host of 32 cores with a load average of 100 to 200. Real processes shared four of its cores with each other
and with compilers, so the leader waited for a core 40% of the time during the bursts. They are single runs unless a count is given.

## Where the policy runs

| Option | Result |
| --- | --- |
| Make every plan short | Not enough alone: the first plan, the moves and a drain's trial still take 0.2 s or more, and grow with the cluster |
| Yield inside the passes | Every pass becomes a coroutine, and the state still needs a copy, because a volume can be deleted at each yield |
| **A thread, on a copy that follows the changes** | The passes stay as they are. It costs about 9 KiB for each volume |

The simulator runs a job inline and delays only its result, which keeps it deterministic and still tests outdated plans.

The copy relies on `MarkVolumeChanged`. My search for the writers of a report missed two (`HistoryGate`, `TryRelabelHomes`). No unit test and
none of 1,000 seeds noticed. The checker that compares the copy with the state failed 23 of its first 600 seeds.

Delayed plans also exposed an old race in 2 of 2,200 seeds. An emergency returns as soon as the BMCs have confirmed the power-offs, before
those confirmations are stored. A successor that lacks them misses a return of power within the BMCs' lag. Before, the first confirmation
happened to be stored one plan earlier. The save now starts before the plan, which restores that margin but does not close the race.

## Placement

`make benchmark` does not build `plan_cost`; use `cmake --build build/develop --target plan_cost`, and `plan_cost 600 30000 50 16`.

| CPU time | `b278678` | Now |
| --- | --- | --- |
| Placing a volume in an existing `SpaceMap`, p50 / p99 | 5.9 / 191 ms | 0.06 / 2.3 ms |
| Rebuilding the `SpaceMap` for each operation | About 0.3 s | None; the nodes are refreshed |
| A batch of moves | 437 ms | 175 to 260 ms |

`FindDisk` ranks the partner and the volume's own nodes first, and skips the others if none of them could win. The checksum of all 960,000 homes is unchanged.
The kept `SpaceMap` belongs to a `Placer` on the loop, not to the policy, so that a creation never waits for a batch of moves. The price
is a check of each move's target at its commit.

## The cost of a plan

600 nodes, 30,000 volumes, half of them active:

| Step | p50 |
| --- | --- |
| `b278678` | 560 ms (435 ms in a quieter minute) |
| Contiguous tables, summaries, decays computed once, cached forecasts | 102 ms, with the same checksum of 384 plans |
| One entry for each serving disk instead of each home group | 85 ms. Sums are rounded differently, so ties fall differently |
| Four inline serving disks, and the backlog in the summary | 53 to 58 ms in three runs; 211 ms for 100,000 volumes |

**The target of 10 ms is missed, and an idle volume is still visited.** A plan without any change costs as much as one after all reports.
The profile is flat: 15 loops over the volumes, each waiting for one or two cache lines of an entry of about 900 bytes.

What would remove that ([incremental plans](incremental-plans.md) later took another way):

1. Separate learning from deciding. Only the 5 s tick advances the averages, and an idle volume's decay is applied when it is next read.
2. Give each volume a deadline: the earliest time at which one of its timers (`IsWithin`, the episode gap, the next slot of its schedule) changes a decision.
   A plan visits the changed volumes and the due ones.
3. Replace the flags that volumes set on disks and nodes (`has_busy_volume`, `DiskUse`, the demands) by counts, which a visited volume updates. A change of a disk's
   state or of a node's plan marks the volumes that it serves, through an index by disk.
4. The stall budget ranks disks by risks that share the class totals, so every risk changes in each plan. Freeze the totals for a minute, and keep each disk's sum.

Steps 1 and 4 change decisions slightly, so the reference policy must adopt them too, and the energy figures must be repeated. In the target's
daytime most volumes are active, so the tick would still cost about 15 ms; only the plans between ticks become cheap.

## Real processes

100 nodes with 12 disks, three etcd members, two controllers, unattached volumes of 4 GiB, 256 creating clients. The nodes still sent the reports
of all their volumes after each change.

| | `b278678` | Now | Target at 30,000 |
| --- | --- | --- | --- |
| Creations/s up to 2,400 volumes | 66 | 341, 391 | |
| Creations/s from 2,400 | 58 (to 4,868) | 128, 189 (to 10,000) | |
| Creations/s from 10,000 to 30,000 | Refused | 110 | 200 |
| First snapshots/s at 30,000, 128 clients | | 86 | 100 |
| Elections without a fault | | 0 | 0 |
| Longest stall at 30,000: idle / API calls / bursts | | 78 ms / 251 ms / 2.0 s | |
| Leader failover until a creation | Not within 110 s at 4,868 | 4.7 s at 11,942; 10.0 s at 30,000. No manager moved | 5 s |
| Node failover, 2,000 managers | | 9.4 s | 3 s |
| Cold start at 30,000 | | 294 s | 90 s |
| `status` at 30,000 | | 0.42 s | 0.3 s |
| `/metrics` at 30,000 | | 0.23 MB | |
| Idle leader at 30,000 | | 10% of a core, 740 MiB | 50%, 512 MiB |

In the bursts the leader received 13 to 15 MB/s of reports, and decoding and applying them was over half of its profile. They also cause the long stalls:
the loop handles all input that has arrived before its timers. It sent only 1 MB/s, so I did not build deltas of directives. A node's views
cannot be limited to those that it uses, because a manager without a usable planned pair may choose any logger.

A second run, in which nodes reported only their changed volumes, reached 23,507 volumes in its time limit. The leader waited for a core for up to 67% of the time:

| | |
| --- | --- |
| Creations/s up to 10,000 volumes; from there | 243; 101 |
| First snapshots/s | 209 |
| Longest stall in any burst | 289 ms |
| Node failover, 1,568 managers | 9.2 s. The epochs were committed at 64 to 585 a second, one transaction after another; I did not find out what delayed them |

The cold start spent 156 s before etcd served. Each member compares all keys with both others, which took 25 to 45 s, and repeats that whenever
the state of another has changed meanwhile. Comparing hashes of pages, and keeping the comparisons whose peer has not installed a snapshot, would remove
most of it. The 30,000 recoveries then took 124 s, with all four cores busy.

The memory is 25 KiB for each volume, against 16 KiB before. Sharing each record and state between the two copies would save about 6 KiB,
and a `HomeRecord` without its rare fields inline about 3 KiB more. Most of a leader failover is the load of the metadata; a standby that follows
the changes with `ListModified` would remove it.

## The energy ledger

Each day's value listed every volume with its name. Pages by ID with the names in them would take about 720 MB for 400 days of 30,000 volumes. With one table
of names and integer millijoules they take about 130 MB, or 430 MB for 100,000 (computed, not measured). An earlier day that lists a name is
assigned to the volume that has that name at the upgrade, because it has no ID.

## The limit

100,000 volumes can split the deleted IDs into as many ranges, about 1 MB, in one value with the 16,384 fenced names. That is why neither is larger.
A restore skips 131,072 IDs, more than all volumes that can have been created without reaching a journal.
