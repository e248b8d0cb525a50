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

The earlier guess, that writes waited for a spin-up, was wrong: the volumes whose stalls were traced had a spinning pair.

## Options

Virtual time, with the fault after 12 minutes, and one run for each figure. The chosen changes are in bold.

| Change | Servers, seed | Before | After |
| --- | --- | --- | --- |
| **Keep the records that clients read from a log** | 32, 12 and 13: slow reads in seconds 80 to 120 | 0.7 to 1.2%, 0.8 to 1.4% | 0.3 to 0.6%, 0.4 to 0.7% |
| | 32, 11: a hot volume's queue ends after | 240 s | 180 s |
| | 120, 13: slow reads in seconds 150 to 200 | 3.8 to 5.5% | 0.4 to 0.5% |
| Also keep what re-logging and reclaim read | 32, 11 and 12 | | No difference; dropped |
| **An eighth of a saturated log's commands for background work**, added to the first | 120, 13: slow reads in seconds 30 to 60 | 4.7 to 8.2% | 0.8 to 1.1% |
| A re-logging window that halves after a slow commit | 32, 11: longest write; longest of an unaffected volume | 5.3 s; 1.3 s | 5.1 s; 1.5 s; dropped |
| A pause of 4 times the lateness of a commit | The same | 5.3 s; 1.3 s | 2.0 s; 0.6 s |
| **A pause of 12 times** | The same | 5.3 s; 1.3 s | 2.0 s; 0.4 s. The pair still wrote 135 to 157 MB/s. |
| **Replace a failed member with a spinning disk**, together with keeping the records of sustained writers too | 120, 12: the same | 14.6 s; 5.0 s | 2.2 s; 0.2 s |

The window failed because the logger serves small appends first: a small window always looked fast, and grew until its appends starved. The smaller share ends after 3 minutes,
so that lasting reads cannot keep reclaim from freeing log space. The pause prolongs the time with one log copy if commits are slow for another reason, by up to 1 s for each 256 KiB.

Keeping the records first had no effect in its unit test, because the first write of a manager dropped them.

## Results

[The manual](../docs/evaluation/availability.md#faults-at-the-peak) has the final runs. Before the changes, seed 11 had 2.7 to 4% slow reads after two minutes and a write of 8.3 s, and seed 13 had 5 to 6% after three.
The case that first showed the problem, seed 12 after 23 minutes, went from 23 s to 4.4 s for the longest write, and from 7.1 s to 3.3 s for an unaffected volume. The cause of those 3.3 s was not traced.

## What stands in the way

After 12 minutes, seed 12 has a volume with 496,000 records that are only in its logs, more than a write buffer holds. It misses the target without a fault too.
After its failover, its reads needed 500 to 700 log accesses a second, and saturated up to five disks. Its queue was 83 s long after four minutes, and still growing; 0.5% of the other reads were slow.

| Remedy | Assessment |
| --- | --- |
| Keep more records | A node keeps 512 MiB of them. The volume's queue already grew in the first 30 s, long before it could reach that bound. |
| One sequential scan of the log for all volumes | Not built. At 30 MB/s a log receives 21 GB in 12 minutes, so the scan takes 125 s without client reads. Random reads deliver 4 to 8 MB/s. The records must then still reach the homes, which takes about 200 s more by calculation. |
| A smaller backlog | The root cause: the volume's first homes were still being spread, and its writes overloaded them. |
