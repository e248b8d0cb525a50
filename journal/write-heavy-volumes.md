# Write-heavy volumes

The load is 4,000 writes/s of 8 KiB, uniform over 200 GiB, with up to 64 in flight, in virtual time on 24 idle servers with `sas-10k` disks.

## Problem and limits

A paced database got 311 writes/s, because its first homes were on one disk.

| Part | Cost of a write | Limit |
| --- | --- | --- |
| A home disk | A read of the 64 KiB unit and a write, sorted: 3.1 ms measured, 2.1 ms with a queue that never drains | 320 to 480 writes/s |
| A volume of 200 GiB, 16 runs on 16 disks | | 5,100 to 7,700 |
| 200 GiB of a volume of 932 GiB, 8 runs | | 2,600 to 3,800 |
| A log, read in offset order | One access for each home | About 250 writes/s for a pair, and almost none while it takes appends |
| A log, read in its own order | 0.05 ms | 20,000 |

Larger passes hardly help. A pass of 1 GiB in one run has five writes on each track, and still reaches only about 440 a second (computed). A sweep
that reads and writes the whole run would reach 2,300, but needs 6 GB of memory or an external sort.

## Design

1. The manager reports the entries of each run, and the policy moves runs off the disks that cannot take their share.
2. Those moves take minutes, in which the backlog outgrows the write buffer. Passes then read the logs at random, and never catch up. The reloader
   therefore reads the backlog once, in log order, and all homes follow it. Appends move to another pair meanwhile.

| Version | Result, one run each |
| --- | --- |
| Spreading and the reloader | The copies never finished. Paced from 23 minutes, to 705 writes/s. |
| A copy ends at the reloaded version, and avoids the overloaded source | 4,000 writes/s. The backlog peaked at 13 GB, and then oscillated between 2 and 6.6 GB. |
| A pass from memory covers at most two segments | 4,000 writes/s. The backlog falls to 0.7 GB by 28 minutes, and stays there. |

In the first row, a new home started at the newest version. Each range that it gained then needed all newer records from the logs, one access each.
In the second, a pass spanned the whole buffer, which the reloaded records displaced.

With 8 runs and a quarter of the default bound, the volume is paced from 11 minutes to a steady 2,900 writes/s, or 365 for each disk. With 16 runs, eight hours had a p99 of 16.8 ms, and at most 20.5 ms in any minute. The backlog stayed under 1 GiB in the last four.

## Not built

- **No read before a partial write.** The cache holds 1% of this volume, so it would save 1% of the reads. Checksums of 8 KiB would save all, for 105 MB of memory
  for each copy, and a new format of the home table.
- **Splitting a run**, which the second layout needs for 4,000 writes/s.
