# Stall risk and the idle shed reserve

24 servers in three racks, `sas-10k`, virtual time. Figures are mean disk watts; `always-on` draws about 1,355 W.

## Problem

Three of six cold runs failed the window gate, and the shed reserve powered up to five servers at night. Sorting the
violated windows by their stalls showed three causes:

1. A nightly job on the first night, on a volume that had never been read. It stalls 10 s of reads at its daytime rate.
2. In `late-workers`, windows whose readers stopped. Their allowance fell to 10 to 80 reads, far below the lower quartile.
3. In `night-pollers`, reads that start on half of the volumes together.

## Steps

`policy_screen` has the product's policy but no queueing, so it counts only stalls. Seeds 301 to 306, and 301 to 312 in the
last row. Each cell has the watts and the mean number of violated windows in the first 72 hours; two are allowed. The first
two columns are weeks, and the others 96 hours, unlabelled. Each row adds to the previous one.

| Step | `office-week` | `late-workers` | `night-pollers` | `moving-hot-set` | `shifting-schedule` |
| --- | --- | --- | --- | --- | --- |
| `c370277` | 455; 0.33 | 638; 2.33 | 657; 1.67 | 657; 1.83 | 582; 1.00 |
| Idle reserve, a core of 30%, recurrence, starts from writes, a distribution of allowances | 447; 0 | 618; 0 | 652; 1.00 | 655; 0.33 | 582; 0.17 |
| Shorter forecasts, a higher bound, starts counted by cluster load, another ranking | 444; 0.17 | 597; 0 | 649; 3.00 | 606; 1.00 | 559; 0.17 |
| Surges, and a second credit in advance | | | 656; 0.33 | 600; 1.67 | 557; 0.33 |
| Placement by activity; that credit raises no bound | 435; 0 | 564; 0 | 626; 0.33 | 598; 1.17 | 556; 0.17 |
| `5863e61`, nearly | 431; 0.17 | 566; 0 | 617; 0.33 | 601; 0.58 | 546; 0.25 |

None of the 60 runs of the last row fails the gate; 6 of the 30 of the first do. These parts were measured alone. The
others, recurrence among them, were not.

| Change | Effect |
| --- | --- |
| A core of 30% instead of 60% | `late-workers` -13 W; `office-week` +1 W |
| Waking 2 minutes ahead instead of 10, and giving up after 20 instead of 45 | `late-workers` -4 W; `office-week` 0 |
| Starts estimated from the write rate, on 24 first days | Violations 0.21 to 0.04 for 8 W; in `late-workers`, 1.00 to 0.46 for 3 W |
| The mean of its class for a volume without any I/O | In `late-workers` a further 0.46 to 0.25, for 9 W on that day |

## Wrong guesses

- **Ranking disks by the cube of their wakes' size** gained 9 W in `late-workers` on three seeds. After placement by
  activity, it lost 5 W on twelve. It is deleted; `a2224f6` has it.
- **A higher bound saves little.** At 0.8% instead of 0.3%, `late-workers` drew 2 W less and violated 3.5 windows a week
  instead of 2.4. Stronger priors, and a faster or slower estimate of the read rate, gained nothing.
- Ignoring allowances below half the current one gained 5 W for 1.3 more violations, and was rejected.
- A minimum start size while there is no credit cost `moving-hot-set` 4 W and prevented no violation.

## In the simulator

`--start-hour 72 --hours 96` with the policy of `5f53220`, watts of each day:

| Workload, seed | Thursday | Friday | Saturday | Sunday | Violated windows |
| --- | --- | --- | --- | --- | --- |
| `office-week` 301 | 540 | 491 | 356 | 323 | 2 |
| `office-week` 302 | 538 | 497 | 307 | 303 | 0 |
| `office-week` 303 | 541 | 492 | 316 | 301 | 0 |
| `late-workers` 301 | 641 | 637 | 481 | 450 | 3 |
| `late-workers` 302 | 713 | 687 | 560 | 519 | 2 |
| `late-workers` 303 | 669 | 659 | 504 | 493 | 2 |

With four such Fridays, a week would save 66.2 to 66.8% and 52 to 56%. The screen is thus about 1 and 4 points too
optimistic. The energy by cause showed two losses that it lacks, and both were fixed afterwards. Disks of reserve servers
kept spinning to save a cycle, and drew up to 130 W on the first afternoon. Second homes of sleeping volumes attracted reads
and never stopped, and drew up to 85 W.

Seed 301 still violates two windows on its first night, through large jobs on volumes without earlier I/O. The later,
higher estimate for such volumes avoids both, but its cold Saturday then draws 396 W, against about 335 W at `c370277`.

## Readers in a shed

Unlabelled `office-week`, a cold Saturday until noon with ten sheds of 30%, seeds 301 / 302 / 303. Every shed took 7.3 s.

| | Powered servers | Disk watts | Sheds in which a read waited for a boot | Longest read, s | Read p99 in sheds, ms |
| --- | --- | --- | --- | --- | --- |
| The stall budget keeps volumes awake; a core of 60% | 14.3 / 13.0 / 13.8 | 540 / 450 / 483 | 1 of 30 | 68 | 12.9 / 12.8 / 12.6 |
| Idle servers are the reserve; a core of 30% | 12.7 / 12.2 / 11.3 | 546 / 450 / 446 | 12 of 30 | 106 | 12.5 / 13.3 / 12.5 |

## A target window of one day

A cold Saturday, the same seeds:

| `policy.target_window_seconds` | `office-week` | `late-workers` | Its violated 15-minute windows |
| --- | --- | --- | --- |
| 900 | 401 / 389 / 370 | 533 / 551 / 530 | 1 / 0 / 0 |
| 86,400 | 360 / 338 / 351 | 414 / 409 / 429 | 9 / 15 / 18 |
