# Idle servers, and the start/stop budget

Figures are estimates of [the flow model](flow-model.md) for `provider-week`, with steps of 60 s, `sas-10k` and one run each, unless marked. Seed 31 was used for tuning.
Seeds from 4201 set no constant, but seed 4203 prompted the trial of a later sort. Unrelated changes move a result on 24 servers by about 10 W.

## Where the week's energy goes

Mean disk watts. `always-on` draws 57 W for each server. The limit is arithmetic: an oracle starts sorted, packs disks to 98%, lets the cold 19% of the bytes sleep all week and half of
the warm 9% off-peak, and needs further servers for the shed reserve only in the busy 40% of the week.

| Cause | 24 servers before, seed 31 | 48 servers after, seed 4203 | Limit on 48 |
| --- | --- | --- | --- |
| Spinning first homes: reads, forecast, logs, stall budget, timeouts | 502 | 976 | 900 |
| Spent start/stop budgets | 31 | 25 | 0 |
| Standby of first homes | 37 | 87 | 118 |
| Shed reserve | 88 | 106 | 38 |
| Reclaim and boots | 22 | 51 | 26 |
| Migration | 35 | 19 | 0 |
| **Total** | **715** | **1,265** | **1,082** |
| Saving | 48% | 54% | 60% |

Three rows stood out before. At night every server of first homes had a volume that was being read, so the reserve cost 72 W all week. The sort drew 400 W for nine hours.
And on each weekday after the sort, spent budgets kept 100 to 180 W of second homes spinning.

## Changes

| Change | Evidence | Its own gain |
| --- | --- | --- |
| A small backlog is due before it pins the logs | The journal writes of sleeping first homes waited 12.5 hours, and left a live record in every segment: 2.4 TB pinned for 0.5 TB of records. A log then reached 90%, which booted every server. | 24 servers, 90 hours: 718 to 705 W |
| Second homes stay in standby during moves | An empty read of a mounted disk is answered from memory. Only the policy, and a wrong rule of the model, spun those disks. At request level, 12 servers sorted with no second home spinning. | Hours 18 to 30 on 24 servers: 938 to 860 W, although more data moves |
| The tiers *quiet* and *periodic* separate the idleness of a server from that of a disk | Off-peak busy time omits the ramps of the peak, wrong forecasts and double bursts. Each of them outweighed a nightly job. | Not isolated. With the other changes, a night on 24 servers has 12 powered servers instead of 14, and draws 575 W instead of 605. |
| The sort waits for a whole day | A sort after the first peak missed the jobs from 20:00 to midnight, and was repeated. | 48 servers: about 30 W over the first 84 hours on seed 31, and 5 W over the week on seed 4203. On 24 servers, seed 4202, it lost 12 W. |
| A catch-up does not overdraw a server that is powered for moves, and the first change also applies to servers that are off | On 600 servers, spent budgets drew 2 to 8 kW from Wednesday 10:00. Whenever a disk had repaid its debt, the next catch-up renewed it. | On 150 servers they now draw 1.3% of the first 34 hours. There is no run before it on 150, and none after it on 600. |
| A server with under two cycles left stays in the batch of moves off-peak | It left, and booted again on credit. | `provider-hard-day`: from 13 to 12 cycles, at equal energy |
| The reserve relies on the lowest count of idle servers in 4 minutes, and boots the server with the most budget | 100 boots for the reserve in 66 hours | None: 705 W with it, and 702 W without |
| Any boot starts the catch-ups that are a quarter due | | Not isolated |
| Own allowances do not make runs hot while queueing misses the target, and do not count toward the price of a stall | The trace fleet drew 483 W, and 449 W without allowances, with fewer violated windows too. | Request level, seed 1, three racks, with the other changes: 483 to 456 W, and 36 to 35 violated windows of 416 |

The model's log groups now leave a log at 49% instead of 33%. The lower limit halved the log space, and on 150 servers caused 72 forced boots in one afternoon, against none.

## What failed

| Attempt | Result |
| --- | --- |
| A limit of 0.35 for the busy share of an idle server, instead of 0.1 | Large hourly readers qualify, and the estimates drift across the limit: three sorts in three nights, and 752 W instead of 717. |
| A limit of 0.06 | Too few idle servers: the night's reserve stays at 84 W. |
| Letting each tier choose among all disks of the servers in use | Cold runs filled the gaps of hot servers, and no server was cold. A tier now takes those gaps first. |
| Other costs for a full log | No effect. The pinned segments were the cause. |
| A horizon of a week for moves, on `office-week` | 461 W instead of 450 |
| `policy.reclaim_interval_seconds=14400` | 699 W instead of 705. Not adopted: the model does not account for the memory of the larger maps. |

## What stands in the way

| Target | Measured | Obstacle |
| --- | --- | --- |
| 55% on 600 servers | 53.8% on 48, and no week on more with this policy | The unsorted first day and the sort cost 59 W, or 2.2 points. From Monday, a further 40 W of reserve by day has no known cause. On 600 servers, single logs passed 90% at a low mean fill around 08:15, probably because of the long steps. That did not occur on 150, and is not fixed. |
| 55% on 12 servers, Friday to Sunday | 46.4% | Three of the five servers of first homes are the core, so three more are the reserve at all times: 9.5 points. A third of the run is unsorted. |
| The same at request level | Not measured | The simulator ran 30,000 requests/s on a loaded host, and reached Friday 12:00 after 28 minutes. It drew 454 W from 10:00 to 12:00, with 64 W of reclaim. |
| 40% on `provider-hard-day` | 42.0 and 41.0% | The second seed has 98.9% of its volumes on target, and fails that gate. No stall causes it; see [the hot neighbours](volume-allowance.md#misses-without-a-stall). |
| 63%, aged and unlabelled | 55.4% | Thursday is unsorted, and the reserve costs 50 W. With an earlier sort, Saturday alone saved 68%. |
| 68% on `office-week` | 62.9 to 66.7% | A weekday draws about 610 W, of which 80 are the reserve. The two worst seeds drew 497 and 489 W before, and 501 and 471 W now. |
| 70% on the trace fleet | 65.6%, on the tuning seed, before the later sort | Its last three days save 70%. Until then, the prior of ten first reads keeps cold disks spinning. A lower prior would spend windows, of which 8.4% are violated, against a gate of 10%. |

Only about 9% of the bytes are warm. A volume with four bursts a day must be large for its disk to afford them, and must be read enough to afford the stalls itself.

Steps of 60 s do not check the shed reserve. It held with steps of 5 s on 24 servers for 27 hours, and at request level on 12 servers with small disks and a tenth of the load. Both runs were mostly before or during a sort.
