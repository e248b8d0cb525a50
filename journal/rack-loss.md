# Reads and writes after the loss of a rack

## Problem

After `lose_rack` at the peak of `office-week` on 120 servers, read p99 stayed at 21 to 36 ms, writes stalled for up to 23 s, and a volume without a home
in the rack waited 7.1 s. The targets are 20 ms within 3 minutes, and 3 s. [The manual](../docs/design/failure-detection.md#failed-nodes) has the rules.

## Causes

A temporary patch printed the source of each slow read, the busy time of each disk by priority, and each logger's queue. It forked the simulation at the fault,
so that all variants of one seed start from the same state.

| Symptom | Cause | Evidence |
| --- | --- | --- |
| Slow reads | A quarter of the managers lose their write buffers. Their newest writes, which are the hottest data, are then only on two or three log disks. A block with such a record never entered the cache, so each read went to the log again. | Seed 13: 740,000 such records. Two log disks caused 3,785 of the 7,100 slow reads that reached a disk, and the rest waited for miss slots behind them. |
| Queues of minutes | Once client reads saturate a disk, catch-ups and re-logging get half of its commands. | 115 client reads and 115 background reads a second on both disks |
| Stalled writes | All volumes of a group re-log at once, with 256 KiB in flight each, and hedges add copies. A client write commits behind its own volume's copies, and overlapping writes wait for each other after a failover. | 70 MB queued at one logger; commits of 0.8 to 1.5 s; chains of 8 s |
| The same | The replacement of a failed member was in standby. For its spin-up, the only working pair was the one that served the reads. | Seed 12: appends got 6% of one disk, and reads 83% |

The earlier guess, that writes waited for a spin-up, was wrong: every volume had a spinning pair.
