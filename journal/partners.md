# Several partners for a server

## Problem

All other copies of a server were on one partner, whose link bounded the repair: 160 minutes, against a target of 60. The repair of a disk went to seven disks of one server, and took
15 to 21 minutes. More partners cost boots, partly filled servers, and disk pairs that can lose data. [The manual](../docs/design/placement.md#partners) has the rules.

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| When partners are chosen | Exchange second homes later | Rejected by calculation: it copies three quarters of them. |
| | Fixed groups of four and four servers | Not built: racks, repairs and consolidation break a group. |
| | **A bound for each pair of servers, at placement** | A partner that is full leaves the set, and a partly filled one joins. 600 servers need 246 for second homes instead of 243. |
| Partners of one volume | One | Rejected by calculation. After the loss of a second-home server, a full disk is the only source of its contents: 85 minutes. |
| | Two, without a bound for each disk | Built first. 8% of the disks still had over 500 GB on one partner, and gave the repair its tail. |
| | **One for each quarter of a disk, with a bound for each disk** | The stripe still has 12 disks, so an overload spins no more of them. A small volume keeps one partner. |
| Targets | All servers with space | Rejected: each server with a first home stays powered. |
| | **As many as partners; two for a disk** | Eight disks of each. |
| Small clusters | **One partner for each 8 servers** | Further partners would use up the empty servers, and first homes would then share servers with second ones. |

The first guess was that the links were the only bound. For second homes the sources are the first homes, which are packed, and which serve the clients meanwhile.

## One, four and many

Energy is from the flow model with steps of 60 s, seed 1, one run each. A point is 1% of the idle energy of all disks. Runs that should be equal differ by up to about a point.

| Disk kWh of a week | One partner | Four; two for a volume | Four; up to four for a volume (chosen) | Six; up to four for a volume |
| --- | --- | --- | --- | --- |
| `office-week`, 48 servers, while each move woke the second home | 147.4 | 149.3 (+0.4 points) | 153.4 (+1.3) | 151.5 (+0.9) |
| The same, since a second home confirms a move in standby | 142.7 | 149.1 (+1.4) | 145.2 (+0.6) | |
| `provider-week`, 32 servers, before that change | 156.9 | 155.9 (-0.3) | | |
| The same, since then | 146.2 | | 147.0 (+0.3) | |

With the chosen design, the energy of the servers with their disks rises by 1.6% in the second row, and by 0.6% in the last. Every run passes its gates. Sixteen partners need 128 servers, and their energy was not measured.

The layouts below are those of the real placement for 600 servers in 20 racks at 78%, with two partners for a large volume. Losses are from a first-order model: 1.5% of the disks and 0.2% of the servers fail
each year, the bit error rate is 1e-16, and a server that is off is checked every 11 hours. They are estimates.

| Partners | Largest pair, TB | Its link needs, min | Disk pairs: 2,400 / 30,000 volumes | Loss events a year | With 10 times the correlation |
| --- | --- | --- | --- | --- | --- |
| 1 | 9.9 | 158 | 28,000 / 29,000 | 0.118 / 0.119 | 0.18 / 0.18 |
| **4** | 2.9 | 46 | 49,000 / 118,000 | 0.122 / 0.137 | 0.22 / 0.36 |
| 16 | 1.0 | 16 | 55,000 / 179,000 | 0.123 / 0.148 | 0.22 / 0.48 |

Faster repair does not pay for the further pairs, because a dead disk in a server that is off stays unnoticed for 5.5 hours on average. Unreadable sectors cause 0.112 events in every row.
Four is the smallest count whose links meet the target.

## Results

Virtual time, `office-week` at peak on 120 servers in four racks, development builds, one run each. The fault comes after 10 or 11 minutes, and the runs ended without the final audit of writes.
The server repairs use disks of a quarter of the size; the last column scales them, apart from 1.2 minutes for the boots. The limits are 33 minutes for a server on four links, and 7 for a disk on two.

| Loss | Seed | Design | 50% / 90% / all, min | Reads over 20 ms | At full size, min |
| --- | --- | --- | --- | --- | --- |
| Server with second homes | 11 | Two partners for a volume | 10.0 / 18.2 / over 18.8 | 0.18% | Over 72 |
| | 12 | The same | 6.7 / 12.3 / 18.2 | 0.14% | 69 |
| | 11 | Chosen | 7.2 / 10.8 / 13.3 | 0.19% | **50** |
| Server with first homes | 13 | Chosen | 7.7 / 12.3 / 20.3 | 0.30% | **78** |
| The same, full size, on 48 servers | 1 | Two partners, with six disks on each | 31.8 / over 56 | 0.28% | Over 56 |
| Disk with first homes, 827 GB | 12 | Two partners, any target disk | 6.2 / over 12 | 0.37% | Over 12 |
| | 13 | The same | 7.0 / 10.7 / over 12 | 0.19% | Over 12 |
| | 12 | Chosen: no target disk with many reads | 6.0 / 8.5 / 11.5 | 0.37% | **11.5** |

The median read p99 of the rows of 10 s was 14 to 17 ms in every repair. The tail misses the target in seed 13: the last 10% took 8 minutes, at last at about 60 MB/s, which is one busy disk.
A run never leaves a slow target, and a repaired first home attracts reads to the disk that still receives the next. That cause is inferred from the rate. In seed 12, the first targets were on a server whose disks were being spread.

### The tail

A trace of each disk's transfers showed the cause in seed 13. The disks of empty targets wrote 120 to 135 MB/s, and finished after 11 to 12 minutes. Five disks of a server that also served clients
had the same share, wrote about 80 MB/s, and took 19. In the repair of a server, such a disk now gets half of a share.

| Loss of a server | Seed | Before: 50% / 90% / all, min | After | At full size, min |
| --- | --- | --- | --- | --- |
| First homes, 2.5 TB | 13 | 7.3 / 12.2 / 19.0 | 7.7 / 12.0 / 14.3 | 54 |
| | 12 | 7.8 / 12.3 / 18.2 | 7.8 / 13.0 / 17.3 | 66 |
| 1.5 TB | 11 | 6.0 / 10.0 / 13.0 | Not repeated | 48 for 5.9 TB |
| Second homes, 9.9 TB at full size | 13 | 25.8 / 50.0 / over 75 | The change does not apply | Over 75 |

**What stands in the way of 60 minutes** is still the tail. The full-size run copied 3 GB/s until 90%, and 0.2 GB/s after the first hour, when 340 GB remained. That run had no trace. The only sources of second homes
are the first homes, which serve the clients. In the traced run, disks that spent 10 to 40% of their time on client reads, beside reclaim, often copied only 20 to 45 MB/s. The link limit would need
larger background commands on such disks, and each of those delays a read by its transfer time.

## The loss of a rack

`lose_rack,1` takes 30 of 120 servers at peak, after 23 to 27 minutes, and no repair starts. At `b278678`, read p99 was 45 s five minutes later, because a hot volume had lost its second home.
Two changes address that. A large volume loses only part of its second homes. And a disk that depends on second homes now gives up eight runs at once, where one left at a time. Their gains were not separated.

| Seed | Partners of a large volume | Read p99 about 3 minutes later, ms | Longest queueing of a hot volume | Longest request of a volume without a home there |
| --- | --- | --- | --- | --- |
| 11 | Two | 20 | None | 1.0 s |
| 13 | Two | 20 to 22 | None | 2.0 s |
| 12 | Two | 19 | 34 s, until 170 s | 9.4 s |
| 12 | Four (chosen) | 21 to 36 | 0.4 s | 7.1 s |

No volume collapses with the chosen design, but the target of 20 ms within 3 minutes is missed: 1 to 3% of the reads stay slow, against 0.3% before the fault. Their sources were not measured.
The partners that have just booted lack the recent writes, and catch up while they serve. If the rack is also declared destroyed, its repair keeps p99 at 23 to 30 ms.

The long requests of seed 12 are writes, and with the chosen design those of volumes with a home in the rack waited for up to 23 s. [A later entry](rack-loss.md) has the causes of both, and their fixes.

After the loss of a single server, the other volumes waited for at most 0.15 s on 120 servers, and 1.9 s on 48. Under the load that rereads small writes on 12 servers, five power cuts gave at most 0.8 s, against 19 s at `b278678`.

## A failed target

The fault simulation now fails a home and then the target of its repair. In 2 of its first 220 runs, writes failed: both logs of one rack were empty and the others full, so the mean fill
stayed just below the 50% from which the leader replaces a node before the repair delay. It now also takes the mean without the emptiest rack. 24 of 40 runs catch `await-failed-target`.

## Tests that assumed one partner

`BootBudgetTest` and three cases of `PowerCapTest` were pinned to one partner. With the default, five failed, and the plans were right in each.

| Test | Cause |
| --- | --- |
| Three of `BootBudgetTest` | The active volume keeps two partners powered, which count in the reserve. It then had a spare, and needed no boot. The tests now ask for a reserve of 55% instead of 50%. |
| `DrainingLastHomeIsNotExchangedForOneThatIsOff` | It drained only one of two partners. Half of a copy rightly gives its slot to a whole one, and the volume is marked as capped, so the drain can finish. Each case now has a test. |
| `PreviewNamesWhatPreventsTheCap` | The homes are on 15 servers instead of 14. |

## Disks of 20 TB

A full `nearline-7200` disk of 2 TB is repaired in 31 minutes on 6 idle servers, and in 22 on 32. Scaled to 20 TB that is 5.3 and 3.8 hours, against a target of 8.
An earlier run with 17 TB on 6 servers took 5.1 hours, and one with a full disk of 20 TB on 32 servers took 4.7. The load that placement puts on such disks was not examined.

Twelve such disks need 13.0 GiB of checksums. The node keeps 2 GiB of them, and stayed at 3.0 GiB in a simulation with 17 TiB on each disk. A read whose page is not cached takes a second access.
The simulator's preallocated data has no pages, so that cost is not measured: for uniform reads it is 85% of them, and so about 28 instead of 15 ms. `node.memory_size=32G` keeps all pages.
