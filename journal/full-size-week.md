# A provider's week on 600 servers

Figures are estimates of [the flow model](flow-model.md) for `provider-week`, with steps of 60 s, `sas-10k` and one run each, unless marked.

## A full cell never finished its sort

On 150 servers the nights drew nearly as much as the days, while on 72 they drew a quarter less. The consolidation never ended, and its moves kept
nearly every server of second homes powered: 1,200 W of 4,450.

Placement fills one server after another, and the snapshot stores then grow into the headroom of the disks. A small cluster still has free space on its last server.
A large one is sorted in cells, and only one cell has that server. In the others, the plan filled the disks to the last byte. Runs change places through free space,
so the exchange slowed to a few runs at a time, stalled, and was planned again with nearly the same profit, about every six hours.
One such cell had free space for 23 runs on 155 disks. After five hours, 2,638 of its 2,688 queued runs waited for space. The cell beside it had space for 234, and had finished.

A cell with less than one run of free space for each disk now adds one empty server to its plan. That server gets cold runs, so by day it replaces a server of the shed reserve.

| 72 servers in cells of 40, six racks, seed 31; disk W | Without | With the empty server |
| --- | --- | --- |
| The second night, 20:00 to 06:00 | 2,291 | 1,656 |
| Its powered servers | 58 | 35 |
| Thursday, 08:00 to 18:00 | 2,244 | 2,167 |
| The first 60 hours | 2,293 | 2,135 |

Both cells took a server in that run, because its threshold was three runs. The cell that did not need one lost 10 of 143 W of estimated profit, so the threshold is now one.

On the 150 servers, Friday 00:00 to 03:00 now draws about 3,400 W instead of 4,100, with both changes of this entry.

A cluster without an empty server can still stall. A plan that replaces an unfinished one now waits eight times as long as its predecessor before it is replaced, from 9 minutes up to three days.
Only a unit test covers that; its gain is not measured.

| Not done | Why |
| --- | --- |
| More headroom on every disk | A run is 3% of a disk, and the hot disks always spin: about one point for each further run. |
| One cell for the whole cluster | The time of a plan grows with the product of its disks and its runs, and it blocks the policy's thread. |
| Fewer commits | The sort of 150 servers moves 24,000 runs in its busiest hour. A limit would prolong it, and each hour of it costs 10 to 18 W for each server. |

## Debts of the start/stop budget

On weekends, the shed reserve boots and releases a server again and again, until it has overdrawn its budget. That server stayed powered to repay it, with every disk spinning,
so that a catch-up would need no further cycle. Off-peak a catch-up can wait, so the disks now stop.

| Disk kWh | Before | After |
| --- | --- | --- |
| 24 servers, Friday to Sunday, seed 32, on which I chose it | 48.98 | 48.41 |
| 12 servers, the same days, seed 4301; steps of 60 s / 5 s | 26.05 / 25.65 | 25.75 / 25.22 |
| 12 servers, a week, seed 4321 | 60.87 | 60.23 |
| `provider-hard-day`, seed 4302; steps of 60 s / 5 s | 9.36 / 9.39 | 9.36 / 9.33 |
| `office-week`, five seeds | 74.3 to 85.2 | The same |

The most cycles of a disk did not change. The empty server, with the other changes of that hour, lowered two seeds of `office-week` from 81.7 to 81.3 kWh and from 88.2 to 85.2.

## Where the week's energy goes

600 servers in 20 racks, 30,000 volumes, seed 601. The build has the empty server, but neither its back-off nor the change of the debts. `always-on` draws 34,158 W.
It ran before the changes of the logs' estimate, which move it by under 0.1% on 24 servers. The limit is [that of 48 servers](idle-servers.md#where-the-weeks-energy-goes), scaled.

| Mean disk watts | First 32 hours, with the sort | Later weekdays, 08:00 to 19:00 | Later nights and weekend | Week | Limit |
| --- | --- | --- | --- | --- | --- |
| Spinning first homes, and logs | 14,520 | 13,480 | 10,690 | 12,150 | 11,250 |
| Standby of first homes | 260 | 1,120 | 1,360 | 1,090 | 1,475 |
| Shed reserve | 1,800 | 990 | 460 | 850 | 475 |
| Reclaim and boots | 730 | 1,500 | 450 | 780 | 325 |
| Migration | 1,400 | 10 | 0 | 270 | 0 |
| Spent start/stop budgets | 160 | 260 | 540 | 400 | 0 |
| **Total** | 18,870 | 17,350 | 13,500 | 15,530 | 13,525 |
| Disk saving | 44.8% | 50.8% | 59.8% | 54.5% | 60% |
| Cluster saving | 36.7% | 44.7% | 52.3% | 47.3% | |

The table omits the final reclaim; with it, the week saves 54.5% and 47.3%. Its read p99 is 17.0 ms, 0 of 672 windows are violated, 100.0% of the volumes meet their own p99, but the worst disk has 16.7 cycles a day. **That fails the gate of 12, so the saving does not count as it stands.**
Each boot starts every disk of its server. The median one of the 357 servers that booted did so 51 times in the week, and the worst 70 times: 42 for scheduled reclaims and 19 for active volumes.
That is 10 of the 12 cycles before any spin-up. Which disk was the worst, and how many exceed the gate, was not recorded. The build lacks the later change of the debts.
902 boots were for [a full log](flow-model.md#the-cause-was-in-the-logs-estimate). The sort ended within its night, and committed 59,000 volume records in its first hour, or 16 a second.

## The largest line

Most of the energy spins first homes, and no limit of the policy causes that. This is Friday on 48 servers, seed 4331, in disk watts, with one setting changed in each run.
`always-on` draws about 2,740 W.

| Setting | 09:00 to 18:00 | 20:00 to 24:00 | Wednesday to Friday |
| --- | --- | --- | --- |
| Defaults | 1,397 | 1,135 | 1,395 |
| `target_each_volume=false` | 1,398 | 1,111 | 1,422 |
| `max_disk_cycles_per_day=100`, which takes 47 | 1,394 | 1,074 | 1,405 |
| `--backup none` | 1,350 | 1,112 | 1,354 |
| `shed_reserve_percent=0` | 1,280 | 1,038 | 1,266 |

The first two relaxations gain one or two points at night, and lose them to a second sort. By day, 82% of the bytes belong to volumes that are being read, and their disks are full.
On 72 servers, 57% of the bytes are also read every hour of the night or by a nightly job, and a further 16% are in volumes so small that a disk of them gets too many bursts to sleep.

## What stands in the way

The request-level runs are of `5d23f3bb`, before both changes. They took 18 to 85 minutes each.

| Target | Measured | Obstacle |
| --- | --- | --- |
| 55% on 600 servers, and 45% of the cluster | 54.5% and 47.3%, estimated | The first day and the sort lower the disk saving from 56.8%. Weekdays cannot reach it: [the largest line](#the-largest-line) is data in use, and the second homes must take its writes. The model may be too low on weekdays. |
| 55% on 12 servers, Friday to Sunday, at request level | 46.9%; 99.8% of the volumes meet their p99; the reserve's gate fails | The three days draw 415, 349 and 313 W, and the target is 305. Friday is unsorted, and even the sorted Sunday saves only 54%. The reserve costs 48 W, or 7.1 points. It was too small in 21 of 4,320 samples. |
| 40% on the hard day | 40.0%, with two failed gates | 97.9% of the volumes meet their p99; the flow model gives 98.1%. Only 368 reads took over 1 s, so the cause is queueing behind [hot neighbours](volume-allowance.md#misses-without-a-stall). The reserve was too small in 7 of 1,440 samples. `always-on` did not run at request level, so the gate may be lower than 99%. |
| 63%, aged and unlabelled | 57.7% | The three days draw 343, 312 and 199 W, and the target is 250. The first is unsorted, and the second has the sort. The reserve costs 50 W, or 7.3 points. |
| 70% on the trace fleet | At least 63.4% | The stall budget keeps 458 W spinning on the first day, about 280 W on the next three, and 140 W afterwards; stopping those disks would gain 10 points. It has no slack: 7.9% of the windows are violated, of an allowed 10%. |
| 68% on `office-week`, on five of five seeds | 62.5 to 67.3%; the checked gates hold on all five | The target is 432 W, and the seeds draw 440 to 505. The reserve takes 26 to 49 W. Seeds with few night reads spend up to 98 W on the stall budget, and the others up to 25 W on spent start/stop budgets. |
| The model within 5% of the request level | Two of three runs; the hard day is 6% too low. The read p99 is within 9%. | See [the model's entry](flow-model.md#agreement-on-long-runs). |
| The week in an hour | See [the model's entry](flow-model.md#the-time-of-the-week) | The leader's one thread. |

Both shortages of the reserve came at about 17:30, while all 12 servers were powered, so that none could be added. I did not trace what kept them busy.
With steps of 5 s, the flow model also fails the reserve's gate on Friday to Sunday, before and after the second change: the reserve held the last home of an awake volume in 5 and 6 of 4,320 samples, and 4 are allowed.
