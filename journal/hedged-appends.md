# Hedged appends under saturation

## Problem

With `passthrough` disks, 1 MiB writes at depth 32 had a p99 of 240 to 480 ms, against 70 to 140 ms for Ceph. I had
blamed deferred reclaim and the size of reclaim batches, and concluded that only writing directly to the homes
could help. That was wrong. A trace of appends and passes showed this sequence:

1. Passes on several homes ran at once, each with batches of 8 MiB, and a group commit waited behind them.
2. The oldest of the 16 MiB of queued appends exceeded the hedge delay of 70 ms, although its pair kept committing.
3. The whole window went to the second pair, 70 ms later to the third, and so on. All pairs share the device, so
   the hedges kept it saturated, for most of a second.

An earlier test without hedging had shown no gain, because page faults dominated then.

## Options

A stream over 5 GiB on 12 cores of a busy host. Options were switched in a running cluster, in three alternating
runs of 3 s. Each table is one cluster.

| Option | Writes/s | p99, ms (highest) | Backlog, MiB |
| --- | --- | --- | --- |
| Before | 737 (587-810) | 119 (378) | 94 |
| P: each commit restarts the hedge delay | 692 (679-756) | 78 (239) | 92 |
| P, reclaim batches of 4 MiB | 625 (531-674) | 87 (101) | 126 |
| P, groups and batches of 2 MiB | 659 (627-693) | 188 (230) | 2,152 |
| P, all passes share 8 MiB | 476 (469-843) | 90 (376) | 2,155 |
| P, all passes share 1/16 of the backlog | 557 (331-701) | 134 (137) | 861 |

The last two rows inherit the backlog of their predecessor.

| Option | Writes/s | p99, ms (highest) | Backlog, MiB |
| --- | --- | --- | --- |
| P | 747 (639-792) | 60 (71) | 63 |
| P, all passes share 16 MiB (chosen) | 797 (688-817) | 57 (134) | 103 |
| P, all passes share 12 MiB | 722 (349-854) | 65 (124) | 176 |
| P, a pass after 16 MiB instead of 64 | 737 (687-882) | 65 (145) | 62 |

Sharing is within the noise here. It was chosen because it bounds step 1 for any number of homes.

The storm needs a slow device. On a quiet host, three alternating runs of 8 s gave 693 writes/s (616-758) with a
p99 of 70 ms (65-88) before, and 659 (629-688) with 82 ms (79-88) after. The benchmark had also provoked it: each
phase restarted at offset 0, which began and then ended a deferral, so eight passes started together.

## A slow logger

The first version applied the restarted delay to the choice of a pair too. The independent check found that a
logger that ran for 1 ms of every 13 was then no longer avoided. Only the repetition of appends now waits for a
stall. Share of the write rate that remains with such a logger, in three runs each:

| Version | Check | Author, on a busier host |
| --- | --- | --- |
| Before | 97-113% | 96-118% |
| First version | 31-70% | |
| It also marks the pair as recently slow | 54-64% | 75-120% |
| It also ranks the pair as delayed (chosen) | | 100-129% |

Rotating disks keep the old rule. Their pairs do not share a bottleneck, and a saturated volume stripes instead.
