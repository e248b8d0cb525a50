# One cluster of 600 servers

Virtual time, `sas-10k`, `adaptive`. A cluster that was created at peak load had 2 to 3% slow reads,
built a write backlog of 74 s, and simulated at 7,000 requests/s. The morning surge had 1.3% slow
reads. I expected one cost that is quadratic in the node count. There was one, but it explained none
of the symptoms. All three came from the largest of 1,920 log-normal request rates: 4,000 to 9,000
requests/s, where a whole 24-server cluster has 3,600. Printing counters by volume showed that at once.

## Slow reads

For quick runs I issued only the reads of the volumes above 200 reads per 90,000, which are 43% of all
reads (seed 201, from hour 58). The target allows 360 slow reads a second in the whole cluster.

Four volumes caused three quarters of the slow reads. The worst needed up to 550 home reads a second
from one pair of disks. Spreading cannot help in time: that volume has 862 GB, and an idle disk copies
140 GB in the surge's 15-minute ramp. Only the initial placement can.

| Option | Result |
| --- | --- |
| Stripe both homes | Costs 5.4 points of saving, because a night reader or a stray burst spins every disk. See [power-policy.md](power-policy.md). |
| Stripe only the second home (chosen) | Its server boots as a unit, and a reclaim turn spins most of its disks anyway. An `active` volume gets 13 disks instead of 2. |
| Cache hot volumes on idle disks or in other nodes' memory | Not built. I estimated that two thirds of the misses of a surge are first reads. |

With the second home striped, and with the scheduling and activation changes below, those volumes had
46 slow reads a second instead of 348. Striping by itself changed the disk energy of 48 hours on 24
servers from 19.45 to 19.29 kWh (seed 1, from hour 96, 2% load, `policy.target_percentile=50`). Its
cost is durability: a disk shares runs with all 12 disks of its partner instead of with one.

The feedback rule for second homes required one volume to cause 20% of the cluster's allowed slow
reads. That is 72 a second at this size, so the rule hardly ever applied. One a second now suffices.

### Order of client reads

A separate queue model, with reads uniform over 70% of a disk. Slow reads in percent, and p99.9 in ms:

| Homes, reads/s | Arrival order for up to 3 | Shortest positioning | Fewest missed deadlines, one step (chosen) | The same over all orders of up to 5 |
| --- | --- | --- | --- | --- |
| 1, 25 | 1.91 (30) | 1.66 (30) | 1.46 (32) | 1.43 (32) |
| 1, 50 | 7.78 (41) | 5.70 (42) | 4.58 (51) | 4.45 (52) |
| 2, 50 | 0.20 (21) | 0.19 (21) | 0.17 (20) | 0.18 (20) |
| 2, 160 | 9.44 (43) | 6.00 (46) | 4.60 (56) | 4.77 (56) |
| 2, 240 | 45.29 (95) | 24.22 (90) | 16.21 (154) | 15.94 (151) |

Deadlines trade p99.9 for the percentile that the operator sets. Giving each home half of the offsets,
to shorten seeks, gained at most 11% and lost at low rates. A second home gains far more than any order,
so a home that spins for reclaim now also takes the reads that would queue.

## A retry storm

One minute at 3,400 reads/s gave a volume reads of up to 215 s for the next three minutes, at a load
that it had served before. Misses queued for longer than the gateway's 20 s, so the disks served only
abandoned attempts, and their blocks left the cache before the retries reached the front. The manager now
refuses a miss that has queued for 17 s.

## The write backlog

| Cause | Change |
| --- | --- |
| The group count followed a two-minute average, so six groups took 650 MB/s for the first 40 s. | Half of a 10 s average also counts. The backlog is gone after 20 s. |
| A volume left its group only for one whose load, including its own, was lower than that of its neighbours. Two busy volumes therefore never separated. A unit test for the first cause found this. | The rule compares the other volumes' load on both sides. |
| A volume of seed 101 writes about 9,000 times a second in its third minute. One log pair took 7,900, or 97 MB/s. | Later: [striped appends](striped-appends.md). |

The last one also caused the 7,000 requests/s. Writes that overlap an unresolved one wait in the gateway,
and each wake-up rescanned every waiting write of the range: 86% of the profile. The gateway now keeps only
the latest write of each range.

## Writes at the start of a surge

All logs start 85% full, and the second homes need 70 s to boot and spin up. Writes over 30 ms in the first
two minutes, of about 32,000, on 24 servers:

| Changes | Seed 1 | Seed 2 | Seed 201 |
| --- | --- | --- | --- |
| None | 13,438 | 14,046 | 13,714 |
| A: a planned drain does not re-log into logs over 70% | 11,461 | 9,255 | 14,579 |
| B: five times the groups while logs are full; a full log is kept until it throttles; old streams stay open until the new pair spins | 5,457 | 6,982 | 8,858 |
| A and B | 1,378 | 992 | 7,681 |
| A, B, and no compaction into logs over 70% (dropped) | 1,477 | 844 | 6,252 |
| A, B, and the reserve keeps its overflow until the mean fill falls (chosen) | 513 | 606 | 1,774 |

B alone made the longest write worse, at 22 to 48 s: more open logs let re-logging use up the free space
sooner. With the chosen changes it is 0.1 to 5.2 s.

Later in the surge, some writes took 2 s. A node remembered a log as full from its earlier use, and asked
again only after that interval. It now asks when the stream opens.

## The quadratic cost

Every change of any disk's view woke every manager, and each rescanned its runs in four loops. Each node
also kept a status for all 7,200 disks. A node now keeps those that it uses, and wakes only their managers.
Together they were about 6% of the profile at peak load.

Striping then multiplied the home groups that each plan scans, and the plan took about half of the
profile of a final reclaim. Contiguous layouts and a bound that prunes the search for a log disk gave
identical plans and 74 s instead of 84 s (300 servers, 2% load, 12 minutes, 16 MiB logs; one run each).

## Two regressions

I first striped under `always-on` too. Once its first-gear disks were crowded, the stripes attracted first
homes to every server, and no shed reserve was left. Only the 600-server baseline's gate showed it. At peak on
24 servers it changed the baseline's energy by 0.06%.

Replacing a throttling log without waiting for spin-ups let a group change on every plan. With small logs and
a write backlog, no append then committed. A group now changes at most once a second.

## A reclaim turn that did not end

The final reclaim of `offload` (600 servers, seed 201) left 461 MiB after 2.5 hours. I first blamed a long
migration, whose unreadable home holds back truncation. Seed 4 on 36 servers left 215 MiB too, and showed
that the copy had ended after 400 s. The pass that followed read its data from dozens of logs in standby.
Each batch waited 10 s for some of them, while the others reached their idle timeout of 5 s.

| Option | Result |
| --- | --- |
| Prefer a standby home to standby logs | Not built. It does not help if no home has the data. |
| Spin up all logs of the volume for a turn | Not built. Most turns read the other home and need no log. |
| A log that already spins keeps spinning during a turn (chosen) | Nothing left after 533 s. The most cycled disk started 4 times instead of 36. |

Over 24 hours from hour 56 at 3% load on 24 servers, `adaptive` used 10.97 kWh with the rule and 10.96 kWh
without (one run each, `policy.target_percentile=50`).

## One volume with latencies of 104 s

The 600-server surge of seed 202 had a read p99 of 18.4 ms, but reads and writes of up to 104 s. One volume
outgrew its log pair; see [striped-appends.md](striped-appends.md). Seed 203 had 15.1 ms and no such episode.
