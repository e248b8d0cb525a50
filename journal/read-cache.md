# Read cache and read-ahead

## Problem

Hot volumes read ten times faster than one 10k disk can within 20 ms. Each read that the cache does
not absorb makes the policy spread a volume or spin its second home, so the miss ratio is paid in
energy rather than in latency.

## Replacement and fill size

A throwaway driver fed `BlockCache` with 3 million reads of the `office-week` access pattern on one
1 TiB volume, with a 2 GiB cache, and counted the last 2 million. Disk time is a model: 6 ms a miss
plus the transfer. Each row changes one thing from the row "S3-FIFO", which has 64 KiB blocks, 64 KiB
of read-ahead and promotion after two hits.

| Variant | Misses | Mean fill | Disk ms a read |
| --- | --- | --- | --- |
| S3-FIFO | 24.0% | 174 KiB | 1.70 |
| LRU | 28.3% | 174 KiB | 2.00 |
| 4 KiB blocks, no read-ahead | 44.3% | 35 KiB | 2.75 |
| No read-ahead | 28.7% | 108 KiB | 1.91 |
| 128 KiB read-ahead | 22.9% | 233 KiB | 1.70 |
| 256 KiB read-ahead | 22.4% | 356 KiB | 1.83 |
| 128 KiB blocks | 23.2% | 235 KiB | 1.73 |
| No growth of read-ahead in a sequence | 24.1% | 170 KiB | 1.70 |
| Promotion after one hit | 25.2% | 174 KiB | 1.78 |
| Four times as many ghosts | 24.6% | 174 KiB | 1.74 |
| **Promotion after one hit; sequential hits not counted** | **23.1%** | 175 KiB | **1.63** |

Wrong guess: more ghosts were expected to help, and they hurt. A higher promotion threshold helped
(23.4% with three hits), which pointed at the real effect: a read that continues a sequence hits the
block that its predecessor fetched, and says nothing about popularity. Growing the read-ahead gains
almost nothing on this pattern; it stays for long scans.

## In the cluster

`simulate --workload office-week --nodes 12 --start-hour 56 --hours 1.5`, `adaptive`, `sas-10k`,
virtual time, commit c8dd1e0, seed 1 only. The policy's migrations differ between runs and dominate
the energy of such a short slice, so differences of 1% mean nothing.

| Setting | Disk accesses for reads | Read p99 | Reads over 20 ms | Disk kWh |
| --- | --- | --- | --- | --- |
| Default | 1,218,636 | 15.9 ms | 8,912 | 0.584 |
| No read-ahead | 1,451,600 | 16.1 ms | 8,642 | 0.596 |
| 4 KiB blocks, no read-ahead | 2,242,052 | 16.6 ms | 9,109 | 0.645 |
| 128 KiB blocks | 1,166,062 | 16.4 ms | 11,661 | 0.578 |
| Write buffer 10% instead of 25% | 1,171,063 | 16.0 ms | 9,044 | 0.579 |
| Write buffer 50% | 1,293,197 | 16.0 ms | 9,058 | 0.587 |

Larger blocks save accesses but lengthen each one, and add 31% more slow reads, so 64 KiB stays.

## Prefetching sequences

One window of a 100-server night had 3.1% slow reads, during a sequential job of up to 1,300 reads/s.
Read-ahead was synchronous: each miss read up to 512 KiB, and the reads behind it waited. I guessed that
the job had outrun it, which was wrong. Alone on a disk it sustained 4,000 reads/s. Its p99 had little
margin for other I/O on that disk, though, and I did not find which I/O that was.

Read p99 in ms, in virtual time on four servers:

| Sequential reads | Synchronous | Prefetched (chosen) |
| --- | --- | --- |
| 200/s of 32 KiB | 8.9 | 0.6 |
| 4,000/s of 32 KiB | 10.3 | 0.9 |
| That job's volume, 14 minutes | 13.5 | 0.8 |

A prefetch starts only after 2 MiB of a sequence, so the short runs of random loads cause none.

## Warm-up without seeks

With `passthrough` disks and direct I/O, fio's first reads at depth 1 ran at 0.7 times the rate of the
`baseline` tag, which had read through the host's page cache. Each miss waited for a fill of 64 KiB, and
1 GiB needs 16,384 of them. The first 5 s on a cold cache, one run each:

| Until the cache first fills | Reads/s | p99, ms |
| --- | --- | --- |
| A miss reads 64 KiB (before) | 2,332 | 2.0 |
| A miss reads 256 KiB | 3,310 | 1.1 |
| A miss reads 4 KiB and prefetches 128 KiB, four at a time | 4,182 | 0.7 |
| A miss reads 4 KiB and prefetches 256 KiB, two at a time (chosen) | 4,870 | 1.0 |

On few cores the warm-up competes with the client's reads, which then wait for whole time slices. Running the
threads that populate the heap as `SCHED_IDLE` did not help (1,879 reads/s against 2,117 on 2 cores). No warm-up at
all gave 4,965 there, but 5,022 against 6,739 on 12 cores. A prefetch of over 3 ms now suspends it for 0.2 s. The
first 4 s at depth 1 and the next 4 s at depth 32, one run each, with p99 in ms:

| Cores | Depth 1, before | After | Depth 32, before | After |
| --- | --- | --- | --- | --- |
| 2 | 2,064 (3.2) | 3,359 (1.4) | 30,953 (4.3) | 25,560 (6.1) |
| 4 | 3,046 (1.7) | 4,528 (1.1) | 61,539 (1.4) | 46,647 (3.4) |
| 12 | 6,108 (0.4) | 5,529 (0.6) | 72,781 (0.6) | 76,470 (0.6) |

The cache fills later, which the second load pays for. Ceph reached 1,446 and 9,835 on 2 cores, so only the first
load was short of twice its rate.

## Reads of a log

Only reads of a home filled the cache, because read-ahead in a log costs a seek for each record. Without read-ahead
that reason is gone, and a logger reads 32 KiB for each miss. Skewed 4 KiB reads of an off-loaded volume at depth 32
rose from 37,009 a second (36,253-44,062) to 83,699 (82,946-85,293), in three alternating runs on a quiet host.
