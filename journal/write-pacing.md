# Sustained writes

`benchmarks/bulk.py` has the loads, and `docs/evaluation/bulk.md` their current figures. Unless stated, the figures here are single
runs in virtual time on 24 servers with `sas-10k` disks.

## Causes at `b278678`

| Symptom | Cause | Change | Gain |
| --- | --- | --- | --- |
| An import of 200 MiB/s never completes a write after 50 s | The gateway kept 4,096 writes of 1 MiB unresolved. The manager refused most for lack of memory, and each retry carried its data. The retries saturated the manager's link, so acknowledgements and heartbeats timed out. An NBD connection holds only 64 MiB, so one real client could not cause it. | At most 32 MiB of unresolved writes for each connection | 0 to 145 MiB/s with all changes, and no failover |
| An import of 120 MiB/s stops at a backlog of 195 GiB | The volume had no reads, so its homes slept. Pacing then built the queue that led to the first row. | A sustained writer is `active` | Its backlog stays below 1.5 GiB |
| A database falls from 1,000 to 16 writes/s, and then jumps to 600 | The delay followed only the backlog, which falls only when every run has ended a pass. The first passes took 10 minutes. | Pacing from the measured rate of batches. A pass that began before pacing is interrupted. | 300 to 330 writes/s in each 90 s |
| A paced import slows its own reclaim | Batches followed the writes in flight, and shrank to 1 MiB. A home executes one request at a time, and loses a rotation after each: at most 80 MiB/s. | Batches of up to 8 MiB: at most 143 MiB/s | Six imports with a bound of 128 MiB: 94 to 140 MiB/s, with the new pacing |
| Sixteen imports halve when the other volumes sleep | Only the core took logs, on the disks that the imports filled | More log hosts, and no logs on those disks | 400 to 740 MiB/s, with the pipelined log writer in the second run only |
| Their reclaim gets only 230 MiB/s | Saturated logs made every append overdue: 83,702 hedges for 86,400 writes | Hedges have a rate of 2 MiB/s for each volume | 3,124 hedges; 790 to the offered 960 MiB/s |
| An empty image of 256 GiB takes a minute | QEMU zeroes 32 MiB at a time, and each record waited for a rotation | A trim of unallocated extents needs only the read barrier | See the benchmark |

A report of six real imports with `manager.max_offloaded_size=128M` that did not finish within 60 s was **not reproduced** in
five runs of `b278678`. The likely cause is the old delay: from 89% of the bound it was 0.9 s for each write of 1 MiB, so the 16 writes of a
client took 14 s, and one window of 16 MiB could carry the backlog past that level. A pass also covered at least 64 MiB, half of that bound. Both are gone.

## The pacing rule

The rate is `R * sqrt((1 - level) / level)`, where `R` is the measured rate of reclaim. The factor corrects an error of `R`, and
the root keeps it flat while a sweep moves the level by up to 0.4. Below level 0.5, the rate that would reach that level in 10 minutes
is added, so that an office volume with a starved reclaim is not slowed hours before its bound. That term was derived, not measured by itself.

The delay from 90% of the bound remains, for a backlog that no home can reclaim.

## Failed attempts and wrong guesses

- A window of bytes behind the window of 4,096 writes was FIFO. A write that had waited for an overlapping one lost its priority, and was
  refused 1 s late. One semaphore in the order of issue replaced both.
- A fixed average of 30 s oscillated between 122 and 913 writes a minute on a disk whose batches took 50 s. The average now spans eight batches.
- I blamed the slow reclaim of many imports on appends that starve the reads of their log. Urgent priority gained nothing (backlog 276 GiB
  after 9 minutes, against 278), and neither did a read of 1 MiB every 25 ms. The cause was the hedges.

## What stood in the way

[Wide imports](wide-imports.md) and [write-heavy volumes](write-heavy-volumes.md) continue from here.

| Target | Measured | Obstacle |
| --- | --- | --- |
| One import at 500 MiB/s | 145 | The first homes of 796 GB lie on one disk of 160 MiB/s. The logs take 500 to 590 MiB/s until pacing starts. With `policy.stripe_width=8` the rate was 210 to 520, before hedges were limited. The manager's link sends each byte four times, which allows 297. Only writes that skip the logs can pass that. |
| Six real imports at 1,600 MiB/s | See the benchmark | Placement puts all six on the same two servers, and their first homes on one disk. |
| 150 MiB/s for each server | 40, all that was offered | A link receives each byte five times, which allows 238. The simulator has one gateway for 96 volumes, which allows 50. Linearity was not measured. |
| A database at 4,000 writes/s | About 310 | One disk reads and writes a unit for each write. At about 650 accesses/s, the target needs 13 disks for each copy, but 200 GiB are 8 runs. Beyond the write buffer, each write also costs a random read of a log. Under `always-on`, which uses 8 disks, 1,000/s are reclaimed from memory. |
| The gates of `bulk-day` | Read p99 28.0 ms, write p99 32.5 ms, 69% of the volumes on target; the imports keep their rate | Half an hour at peak from a cold start, before hedges were limited and without a control run. Nothing protects the neighbours of a home that reclaims an import. |

With a bound of 2 GiB on six servers, an overloaded import gets only 121 MiB/s, and 131 before the pipelined log writer. That loss is
not diagnosed. Those runs of 120 s were too short to compare; see `control-plane-review.md`.

Two changes were not built:

- **Several requests in flight to one home.** They would raise a disk from 143 to 160 MiB/s, and need an order of writes within the extent store.
- **No read before a partial write of a cached unit.** The manager cannot simply send the whole unit: a power cut would then tear sectors that no log
  holds. The home needs the old contents as a hint. A cache of 2.4 GB would hit 1% of that database's writes.

## Cost

`office-week`, 3 racks, one hour from hour 57, seed 431: 0.8319 kWh at `b278678` and 0.8328 kWh afterwards, with a read p99 of 17.6 ms in both.
Four hours from hour 67, seed 433: 1.840 and 1.831 kWh, both with 13.8 ms. The later builds also have the pipelined log writer.
No volume had sustained writes, and no write was paced. A whole week was not run.
