# Where a provider's week spends its energy

Every figure is an estimate of [the flow model](flow-model.md) with steps of 60 s, unless marked: `provider-week`, seed 31, `sas-10k`, one cluster, nothing learned at the start, one run.

## Choices in the workload

- Each volume keeps its own stray bursts, so the cluster has 12.5 times as many as `office-week`. Dividing them would have been easier on the policy.
- An import runs as fast as its 16 writes allow, and the imports start at fixed intervals. Pacing each write would leave about one in flight on 12 servers.
  At request level, one morning hour of `bulk-day` on 12 servers imported at 626 MB/s, and violated one of its four windows.

## Mean disk watts by cause

60 servers are the largest size that finished a week. The run on 600 was stopped on its first afternoon. The floor is one packed copy that spins, plus the shed reserve in standby.

| Cause | 12 servers, week | 60, week | 60, weekend | Floor on 60 | 600, Wednesday 00:00 to 07:00 | 600, 08:00 to 13:00 | Floor on 600 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Reads, forecast, read load, new volumes | 259 | 1,314 | 1,099 | 1,488 | 13,419 | 18,983 | 14,877 |
| Shed reserve | 55 | 215 | 189 | 240 | 3,001 | 2,775 | 2,400 |
| Spent start/stop budgets | 15 | 146 | 203 | | 2,226 | 22 | |
| Standby on other powered servers | 29 | 123 | 175 | | 741 | 83 | |
| Migration | 18 | 81 | 123 | | 151 | 0 | |
| Reclaim and boots | 14 | 80 | 34 | | 246 | 1,553 | |
| Logs | 17 | 49 | 8 | | 87 | 37 | |
| Stall budget, idle timeouts | 1 | 4 | 3 | | 32 | 35 | |
| **Total** | **408** | **2,012** | **1,834** | **1,728** | **19,904** | **23,488** | **17,277** |
| `always-on` | 690 | 3,439 | | | | | |
| Spinning disks | 60 | 314 | 279 | 281 | 3,338 | 3,845 | 2,807 |
| Powered servers | 9.2 | 43 | 43 | 34 | 442 | 440 | 334 |

The week saves 41% on both 12 and 60 servers, or 28% and 31% of the cluster's energy. The floor saves 50%. No window is violated, but only 96.5% of the volumes meet their own p99.
A request-level slice agrees: 39%, and 96.9% against 99.7% under `always-on`.

- **The stall budget is not the limit.** It keeps almost nothing spinning, and 0.06% of the weekend's reads are slow, of an allowed 1%.
- **The awake volumes are everywhere.** On the weekend, 357 of 3,000 volumes are awake. By their share of the bytes they would fill 33 disks, and they hold about 225.
- **The copy is loosely packed.** By day 3,845 disks spin for 2,807 of data, and a third more servers are powered than the floor needs.

## Each setting alone

12 servers, Friday to Sunday. `always-on` draws 681 W of disks and 1,821 W in all. Differences below 10 W are within the model's error.

| Change | Disk W | Cluster W | Consequence |
| --- | --- | --- | --- |
| Defaults | 402 | 1,304 | 99.8% of the volumes meet their p99 |
| `sleep_volumes=false` | 427 | 1,318 | No stall |
| `consolidate_volumes=false` | 422 | 1,312 | |
| `max_disk_cycles_per_day=100` | 381 | 1,288 | 84 cycles a day, and 94.2% of the volumes meet their p99 |
| `reclaim_interval_seconds=36000` | 399 | 1,303 | |
| `target_window_seconds=86400` | 404 | 1,297 | |
| `--backup none` | 397 | 1,290 | |
| `shed_reserve_percent=0` | 347 | 1,052 | Fails the reserve gate |

## The limit

This is arithmetic, not a run. A disk holds about ten volumes. An attached share or database gets four bursts a day, and every second volume is read hourly.
Such a disk would need over 40 spin-ups a day, and may have 12. What can always sleep is the detached tenth, and the archives without hourly reads: 19% of the bytes.
On 600 servers that leaves 2,274 spinning disks at 5.3 W and 82 servers of reserve, or 14.0 kW. With today's reclaim it is 14.8 kW: **a saving of about 57%**.
Disks with at most three large, quiet volumes could add about two points at night. The target of 55% thus needs nearly all of the first three proposals.

## Proposals, by estimated gain

| Rank | Change | Points of disk energy | Evidence |
| --- | --- | --- | --- |
| 1 | Pack the first homes of attached volumes into whole disks and whole servers, with load as the only constraint | 6 to 8, and about 10 of the cluster's | The floor against the week. The reserve shrinks with the powered servers. |
| 2 | Gather detached volumes, and those without a read for some hours, on servers that are the reserve. Attachment is known at once. | About 7 | The limit above. Today's reserve servers hold second homes, and save nothing. |
| 3 | Do not stop a disk whose observed wake rate exceeds its cycle budget, and do not move runs to separate it | 2 to 3, and the volume gate | Migration costs 81 W all week. `sleep_volumes=false` has no stall, and costs 25 W. |
| 4 | A stall allowance for each volume, from its own reads | The volume gate | The gate holds over three days, and fails over a week; the cause is not isolated. |
| 5 | Keep log groups in place for longer, on disks that spin anyway | 1 | Logs cost 49 W, and their moves dominate the leader's time by day. |
| 6 | Batch boots and reclaim | Under 1 | 60 servers boot 198 times a day, but a fourfold interval gains 3 W on 12. |
| 7 | A less brittle stall budget; service time apart from queueing | 0 here | They matter for few large volumes, and for `nearline-7200`. |
