# Log placement and latency at peak load

Virtual time, 24 servers, `sas-10k`, `office-week` between 08:00 and 13:00. Write figures before the
last section understate by one rotation; see [simulator-agreement.md](simulator-agreement.md).

## Shared or dedicated log disks

Dedicated disks need spare disks on powered servers. Tight packing leaves about three, and a weekday
needs 15 or more logs between reclaim turns. Two extra servers for logs, with the reserve that they
add, would cost an estimated 5 points of saving. Logs therefore share the disks with the fewest reads.
`policy.dedicate_log_disks` prefers empty disks where there are any. Over the first five
hours of seed 201 it cost 0.5% more energy for the same write p99, because too few are empty.

## Write p99

It started at 40 to 130 ms against a gate of 30. There were four causes, found in this order.

| Cause | Change | Result |
| --- | --- | --- |
| Background work on homes used each gap between group commits for a long seek that it could not finish | Keep the head over the log while appends arrive; place the log mid-disk | 106 to 19 ms at 08:00 on seed 1, but up to 87 ms later in the day |
| The core has the busiest volumes, and its quiet disks filled within hours | Log on every serving node at peak | No clear gain by itself |
| A segment switch takes about 20 ms, every 1.2 s | 128 MiB segments | Not measured by itself |
| Logs were replaced at 75% fill, but asked for re-logging from 70%. Each burst delayed writes by 200 to 700 ms. | Replace at 65% | Hourly means of 11 to 16 ms |

The last was the main one. It showed only when per-minute p99 was printed beside the fullest log.
Before it was found, these treated the symptom (seeds 2 and 4, four hours):

| Option | Write p99, ms | Disk energy |
| --- | --- | --- |
| One group takes 25% of a disk's transfer rate | 197, 147 | |
| 10% | 24, 25 | +1.0% |
| Hedge after 18 ms instead of 70 (seed 2) | 121 | +0.9% |
| Both, and a stricter limit on reads | 15, 16 | +2.1% |

The default is 15%, with hedging unchanged.

Deferring urgent reclaim too was wrong. Under `idle-timeout` a busy volume logs on its own home,
which then took 30 reclaimed writes a second, and its log filled after five hours. Urgent reclaim now
gets a burst after each append.

## Read p99

Clients saw three times as many slow reads as the disks did. Reclaim and migration sent 8 MiB
messages, each of which occupies a link for 7 ms, also for cache hits and read barriers. Seeds 1 and
2, volumes striped over 12 disks, one home spinning:

| Option | Slow reads, % |
| --- | --- |
| 8 MiB messages | 0.56, 0.49 |
| 1 MiB | 0.20, 0.12 |
| 512 KiB (chosen) | 0.15, 0.08 |
| 1 MiB, 32 KiB cache blocks | 0.19, 0.11 |
| 1 MiB, 128 KiB read-ahead | 0.21, 0.13 |
| 1 MiB, 2 ms scheduler slices | 0.20, 0.12 |

## Morning surge

Its logs are about 114 MiB, so a busy volume fills a pair in seconds, faster than a plan replaces it.
On seed 104 writes waited up to 30 s, and 5% of reads waited behind them. Giving such a volume the
pairs of several groups brought write p99 to 42 ms and slow reads to 1.3%. What remains on that seed
is queueing on one volume that has not been spread yet.

## A full home log under `idle-timeout`

On 6 servers, seed 301 refused 92,584 writes in a day while the mean log fill was 3%. A busy volume logged
on a saturated home, whose log filled in four hours. It now moves to another home or to a shared group at
65%. The same run then refused none, and write p99 fell from 217 s to 39 ms.

## Fewer groups

A disk that takes appends is active whatever their rate, and 4% of its reads are slow. Each volume counted as at least 1/400 of a group, so the 600 volumes of `provider-week`
on 12 servers had three groups for 21 MB/s. Request level, seed 41, Wednesday 09:30 to 10:27:

| Most volumes, share of the transfer rate, writes/s | Active log disks | Disk W | Slow reads | Mean write p99 of 10 s, ms |
| --- | --- | --- | --- | --- |
| 400, 15%, 2,500 | 6.2 | 467 | 4,444 | 21.1 |
| 1,000, 20%, 3,000 | 5.0 | 461 | 3,977 | 20.8 |
| 1,667, 30%, 4,000 | 3.4 | 454 | 3,690 | 21.4 |

The second column includes the first half hour. With limits of 40% and 6,000 and 1.6 times the load, or 34 MB/s, write p99 was 24 ms. The defaults are now 2,000, 20% and 3,000.
A change of a group rewrites the state of each of its volumes, so larger groups cause more such commits for each written byte. That was not measured at full size.
At request level the fullest log stayed at 66% in all these runs. With the flow model's steps of 60 s, the three plans that replace a pair let it pass 70%, and re-logging then filled logs and forced boots.
That is lag of the model, so the policy does not compensate for it.
