# The flow model

## Problem

The request-level simulator ran `provider-week` at 40,000 to 55,000 requests/s on 12 servers. Its week on 600 servers has about 30 billion requests.
`policy_screen` was fast, but had no cache, log space, queueing, scrub or controller, and repeated the execution of plans.

## Decision

Only the data path is replaced. `FlowNode` uses the real `RegisterNode`, `HeartbeatSender`, `SwapToPoweredOff`, `SpinController` and meters,
inside the real `SimulatedCluster`, and adds estimated busy time to the disks. A change of the leader or the policy therefore needs no change of the model.

| Option | Result |
| --- | --- |
| Count the generated requests | Not built. It would give both models the same bursts and would support traces, but its time grows with the load. |
| Draw counts from the rates | Kept. Bursts and per-minute variation differ from the request-level run of the same seed. |
| Report and plan every 5 s | Kept as the default up to 2,500 volumes. 18 hours of 600 volumes take 128 s. |
| One report and one plan in 60 s | Kept for larger runs. The same run takes 27 s, and the error of its energy rises from 0.5% to 1.3%. |
| Several threads | [Added later](#a-faster-step), for the volumes. The leader is one event loop. |
| Request-level windows of the whole cluster | Not built. They need a loader for caches, logs and backlogs. [Windows of single disks](#latency-windows) need none. |

## Agreement

Virtual time, `sas-10k`, three racks, `adaptive` unless named, one run each. The constants were adjusted once, to the first two rows and three hours of `always-on`.
The other runs were compared only afterwards. `kCopyTransferShare` was 0.7 in all of them; it became 0.9 with direct copies, without a new comparison.

| Workload, servers, start hour + hours, seed | Use | Request level, disk kWh | Disk error, 5 s / 60 s | Cluster error | Spin-ups: requests / 5 s / 60 s | Slow reads, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| `provider-week`, 12, 53 + 5.5, 7 | Fit | 2.510 | +0.1% / +0.4% | -0.1% / +0.5% | 205 / 188 / 190 | 18 / 24 / 23 |
| Unlabelled `office-week`, 12, 63 + 19, 9 | Fit | 6.691 | -0.6% / +3.2% | -0.3% / +1.1% | 402 / 352 / 291 | 41 / 45 / 40 |
| `provider-week`, 12, 113.5 + 18, 8 | Check | 7.432 | +0.5% / +1.3% | +0.1% / +0.7% | 554 / 510 / 542 | 7.6 / 9.6 / 9.1 |
| The same, `always-on` | Check | 12.156 | Not run / +0.3% | Not run / +0.1% | 0 | 3.3 / not run / 3.2 |
| `provider-hard-day`, 6, 64 + 16, 11 | Check | 3.671 | -0.9% / -0.2% | -0.3% / +0.1% | 316 / 282 / 277 | 13 / 17 / 23 |
| `late-workers`, 12, 113 + 36, 12 | Check | 11.688 | -2.1% / +1.3% | -1.4% / +0.6% | 1,217 / 1,018 / 1,120 | 11 / 11 / 9.2 |
| Aged `night-pollers`, 12, 63 + 20, 21 | Check | 5.559 | +1.4% / +2.2% | +0.6% / +1.6% | 446 / 389 / 446 | 51 / 50 / 42 |

The first three hours of the third row were seen once before the adjustment, beside a request-level run that was then discarded.
Most of the energy is the idle power of the disks that the policy keeps spinning, which is why coarse estimates of I/O suffice. These parts agree less:

- Scrub covers two to three times as many bytes. The real one skips homes without a write.
- Appends cost 14% too little by day, and up to 77% too much at night, since the log writer pipelines its commits.
- The final reclaim takes up to 2.5 times as long.
- With steps of 60 s, a stalled scan counts all reads of its minute: 7,597 reads over 1 s on the hard day, against 1,833, and 549 with 5 s.
  That run fails the volume gate, which the request level passes. The shed reserve's check also failed falsely there, so long steps omit it.

## Speed of the first version

**Both targets were missed**: a week on 600 servers needed about four hours instead of one, and
`provider-week` on 12 needed four minutes instead of one. The host had five runnable threads for each core. The profile on 600 servers at night, at 0.7 s a step, is flat:

| Part | Share |
| --- | --- |
| The model's volumes and disks | 16% |
| `PlanMoves`, which scans every run each minute: `PlanRackSeparation`, `SpaceMap`, `PlanReplacements`, `BuildClusterLoad` | At least 17% |
| Applying reports | At least 5% |
| Plans, the ledger, directives, meters and allocation | The rest; no function exceeds 3% |

By day a step takes three times as long. On 60 servers, the top of that profile is the encoding and applying of `VolumeState`s:
each move of a log group rewrites the state of all its volumes. A real leader pays for that too.
The next gains are therefore in the leader: an incremental `PlanMoves`, and no new layout when only streams change.

## A faster step

A week has 10,080 steps, so an hour allows 0.36 s for each, or 12 µs for each volume. By day a step took 2.2 s, and over half of that went to `VolumeState`s.
A log group replaces a member every few minutes, so 80% to 99% of the volumes stored their state in each step, with up to 53 streams and 18 runs.
**A real cluster follows the same rule**, so it can make up to 450 commits a second (computed), each followed by a read of the leader.

| Change | Where | Share of the profile before it |
| --- | --- | --- |
| Store a change of only the streams later, unless a draining node needs it | Model | About 50% |
| Run the volumes in three parallel phases, with the background work between them in sequence. Each thread sums whole numbers, and each volume has its own random generator. | Model | 15% |
| Report a quiet volume every 10 minutes; prefetch the reports that the leader applies | Model, leader | 19% at night, then 11% |
| Poll the BMCs no more often than the leader plans; attribute causes three times a plan | Leader, simulator | 6%, then 3% |
| A BMC poll compared the identities of all nodes | Leader | 3% |
| Each reservation of space visited all disks | Leader | 3% |
| A power-off decoded every state since the last one, although the reports had caused its read | Leader | 9% |
| Any balancing move started a scan of all runs for repairs | Policy | 4% |
| A volume's terms were searched linearly, which is quadratic in its streams | Policy | 6%, then 4% |
| Copy reports for the policy in prefetched batches | Leader | 9%, then 5% |

I timed them in batches, so these shares stand for their single gains. All runs are of 600 servers on a host with a load average of 60 to 165, once each.

| Seconds of wall time for each step | Wednesday 00:00 to 07:00 | 07:00 to 13:20 |
| --- | --- | --- |
| Before | 0.71 | 2.13 |
| Without the third and fourth change, on ten cores | 0.54 | 0.85 |
| With all, and a later policy | 0.41 | 0.65 |

**The hour is missed.** The first two days took 32 minutes and 3.1 GiB, which makes 110 minutes for the week. The main thread computed for 0.51 s of each step, or 85 minutes a week,
and waited for a CPU for another 0.14 s. A step on Thursday evening still took 0.55 s at a load average of 25, because the consolidation's moves keep changing layouts.
The main thread is the limit, and its profile is flat: plans 32%, batches of moves 10%, reports 12%, directives and views 11%, meters and the timeline 12%, the model's volumes 8%.
Each of those walks scattered memory for every volume. More cores do not help. Neither does a quieter host: at a load average of 11 to 35, a step on Friday morning took 0.59 s.
I did not measure a `release` build.

| Not done | Why |
| --- | --- |
| Overlap the plan with the next step | Every decision would take effect a step later. |
| Steps of 2 minutes | A group can fill its log in that time. |
| Incremental plans between steps | By day most volumes change in each step, and a changed volume costs more than in a full plan. |

The deferral of streams alone changed the disk energy of 6 and 12 servers by at most 0.2%. With 48 volumes and a delay of an hour it added 1.2%, because no volume of a group
had stored its new streams. The delay now shrinks so that at least 100 volumes store in each step. On 60 servers for 10 hours, steps of 60 s with both deferrals used 0.6% more disk energy
than steps of 5 s without them, and had 1,357 spin-ups against 1,409.

## Latency windows

The misses on spinning disks decide the read p99: they are a sixth to a third of the reads, and stalls are far below 1%. A window is therefore one disk's load in one step,
drawn in proportion to its reads. It needs no cache, log or backlog. No constant was fitted for it. On the two runs that I developed it with,
it gave 17.2 and 13.4 ms against 16.0 and 12.9 ms. These five came afterwards, on new seeds, once each:

| Workload, servers, start hour + hours, seed | Request level, disk kWh | Disk error, 5 s / 60 s | Cluster error | Read p99, ms: requests / 5 s / 60 s |
| --- | --- | --- | --- | --- |
| `provider-week`, 9, 81 + 5, 7101 | 1.789 | **-5.1%** / -3.9% | -1.7% / 0.0% | 16.8 / 17.8 / 18.0 |
| `provider-hard-day`, 6, 62 + 8, 7102 | 2.115 | -0.5% / -1.2% | +0.2% / -0.6% | 13.8 / 15.1 / 14.9 |
| `late-workers`, 6, 65 + 14, 7103 | 2.784 | +2.0% / +0.6% | +1.0% / 0.0% | 14.5 / 16.5 / 16.4 |
| `provider-week` on `nearline-7200`, 6, 63 + 6, 7105 | 1.705 | -1.0% / +1.2% | -0.8% / +0.5% | 23.9 / 27.3 / 26.5 |
| Unlabelled `office-week`, 12, 88 + 10, 7106 | 3.634 | +4.9% / **+6.8%** | +1.9% / +3.3% | 15.5 / 17.5 / 16.5 |

The p99 is within its 25%, and always too high. All five are healthy runs, whose p99 is close to a disk's service time, so they do not show that the windows find an overload.
**Two of ten disk energies miss the 5%.** In the last row the stall budget keeps more disks spinning (1.12 against 0.81 kWh). The first row is sensitive: a change of only the
deferrals moved its 60 s result from +1.1% to -3.9%. I did not isolate either cause.

## The week on 600 servers

This was the first attempt. [A later run](full-size-week.md) replaces its figures.

`provider-week`, 20 racks, seed 601, steps of 60 s, with the policy of `e1bd93b0`. These are the estimates for its first two days, in mean watts of the disks; the run had not ended.
The floor and the limit are [computed](provider-energy.md#the-limit): one packed copy that spins, and that copy without the data that can always sleep.

| Cause | Wednesday | Thursday | Floor | Limit |
| --- | --- | --- | --- | --- |
| Reads, forecast, read load, new volumes | 13,720 | 12,250 | 14,877 | 12,050 |
| Stall budget, idle timeouts | 1,030 | 950 | | |
| Spent start/stop budgets | 3,040 | 6,310 | | |
| Migration | 1,320 | 2,080 | | |
| Shed reserve | 1,030 | 900 | 2,400 | 1,970 |
| Reclaim and boots | 680 | 530 | | 800 |
| Logs | 200 | 280 | | |
| Standby on other powered servers | 130 | 470 | | |
| **Total** | **21,150** | **23,770** | **17,277** | **14,800** |
| Saving against 34,400 W of `always-on` | 38.5% | 30.9% | 50% | 57% |
| Saving of the cluster | 32.5% | 22.8% | | |
| Spinning disks; powered servers | 3,613; 406 | 4,068; 480 | 2,807; 334 | |
| Slow reads | 0.21% | 0.20% | | |

**That misses the 55% by far**, and is worse than the 47% to 49% of 12 to 48 servers. The first night ran at 16,300 W. Three things then go wrong at this size:

- **Full logs boot servers in herds.** The fullest log passes 90% while the mean is 12% to 30%. It holds records of over a thousand volumes, whose second homes are everywhere:
  453 boots in two days. Ten hours on 60 servers, with steps of 5 s or 60 s, had no such herd.
- **The consolidation starts everywhere at once.** From Wednesday 19:00 it committed 60,000 volume records in an hour, and 155,000 in six.
- **Both spend the start/stop budgets.** From Wednesday 18:00, about 480 servers stay powered instead of 355, and those budgets become a quarter of Thursday's energy.

`f4421931` changed the schedule of the consolidation and of the catch-ups after this run had started. With it, the first 13 hours save 45.7%, but Wednesday only 34.7%, and
Thursday's first 11 hours 20.4%. Spent start/stop budgets still took a quarter to a third of the energy.

### The herds come from the long steps

Three hours of that cluster from Wednesday 06:30, with one later build and one run each. The boots of the final reclaim are left out.

| Step | Fullest log | Boots for a full log | Disk W | Of those, for spent budgets |
| --- | --- | --- | --- | --- |
| 60 s | 100% | 295 | 20,772 | 1,784 |
| 10 s | 68% until the last 20 minutes, and at most 88% | 0 | 18,708 | 0 |

A group replaces one member in a plan, and the model plans once in a step, which probably lets the other members overflow. **So steps of 60 s do not give a valid estimate at this size.**
From Wednesday 00:00, steps of 10 s gave 17,889 W for the first 14.5 hours, or a saving of 48%, against 19,257 W with 60 s. No server booted for a full log, and spent budgets took
123 W instead of 1,325. That run ended before the evening and the first consolidation, so how much of the weekdays' loss remains is not known. A week with steps of 10 s takes about six hours, so the model must plan the log groups between its steps.

### The cause was in the logs' estimate

That guess was mostly wrong. A trace of each log's appends showed two other causes, which short steps only hid:

| Cause | Evidence | Change |
| --- | --- | --- |
| A reclaim pass appended all its snapshot copies at its start, and re-logging ignored the bandwidth of its target | A log grew by 48% in a step; its disk can write 22% | Both take the target's free bandwidth, use the spare pair once the first is full, and wait for up to four plans if both are |
| A log was filled from its oldest live record to its head | A log went from 1% to 80% in the step in which it rejoined a group, with 10% of live records | Only the union of the live ranges counts |

Without the wait, the fullest log still reached 95% to 100%: a group with a backlog of copies filled both pairs faster than one replacement in each step relieved it.
Long steps no longer need their lower limit for the fill. Plans between the steps were not built: each would cost about as much as a step.

| 600 servers, Wednesday 07:30 to 09:30, one build | Fullest log | Boots for a full log | Disk W | CPU time |
| --- | --- | --- | --- | --- |
| Steps of 10 s | 66% | 0 | 18,718 | 591 s |
| Steps of 60 s | 75% | 0 | 18,779 | 161 s |

**It is not removed entirely.** The week had no such boot on Wednesday and Thursday, and 612 on Friday morning, in four episodes. An earlier build had 66 on Wednesday afternoon.
I did not trace them. The likely cause is that the pinned size is limited for the whole log and not for each range, so new records make an old, sparse range count in full.
A limit for each range showed no difference in 50 hours on 150 servers, which had no such boot without it either, so it is not adopted.
The policy's response is real, though: one log at 90% boots the second homes of all its volumes, about 150 servers.

## Agreement on long runs

New seeds on 12 servers. The request level ran `5d23f3bb`, and the model `6a09e343`.

| Workload, seed | Request level, disk kWh | Disk error, 5 s / 60 s | Read p99, ms: requests / 5 s / 60 s |
| --- | --- | --- | --- |
| `provider-week`, Friday to Sunday, 4301 | 25.95 | -1.2% / +0.4% | 16.0 / 16.3 / 16.0 |
| The same, `always-on` | 48.88 | Not run / -0.1% | 13.1 |
| `provider-hard-day`, 4302 | 9.96 | **-5.8% / -6.0%** | 16.0 / 16.1 / 16.3 |
| Aged, unlabelled `office-week`, Thursday to Saturday, 4303 | 20.61 | +1.7% / +3.1% | 15.1 / 16.4 / 16.1 |

The first row hides two errors: its Sunday is 8% too high, and its Friday 7% too low, with 384 W against 415. Of that, 27 W are spent start/stop budgets, which the model did not have. At request level, queueing made 0.65% of the afternoon's reads slow,
against 0.24%, and second homes spun up to share them. The model has no bursts within a step. On the hard day the same row is 15 of the missing 24 W.
Whether a large cluster has the same error is not known.

## The time of the week

| Change | Gain |
| --- | --- |
| Each stream caches its first position, and only the open streams are searched | Those functions took 35% of all threads' time in the evening. Not timed alone. |
| A `release` build | 15% of the CPU time on 60 servers. The week did not use one. |
| Five threads instead of ten, on a host with five runnable threads for each core | The main thread waited for a CPU for about 20% of the time instead of 45%, but the host's load also changed. |

**The hour is missed.** The week took 87 min and 3.2 GiB, on five threads. The profile by day is still flat: plans 28%, the model 15%, directives and the control loop 15%, reports 11%, batches of moves 7%, and the policy's copy of the state 6%.
No function of the leader exceeds 5%, so the hour needs a leader that visits its volumes on several threads, or a `release` build and about ten small changes.

## Wrong guesses

- I expected 4 µs for each volume and step. It is 23 µs at night, and mostly not in the model.
- The first version read a catch-up from the logs. A manager prefers a spinning home that has the data.
- The first request-level run of `provider-week` booted servers every 30 minutes "for a full log", and the model did not. The fault was in the simulator:
  `LogPruner` kept only the one-sector records of snapshot tables, so managers found damaged logs. Its regression test had 6,289 checksum mismatches before the fix.
