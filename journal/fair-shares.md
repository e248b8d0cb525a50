# Fair shares

`benchmarks/neighbours.py` measures each case. The real processes ran on a host that other jobs loaded, with the `sas-10k` model.

## Disk time

A quiet volume reads 20 times a second beside a reader at depth 64. The bold rows are medians of three runs:

| Commands of the busy volume in the drive | Read p99, ms | Reads/s of the busy volume |
| --- | --- | --- |
| 4, refilled until the other read has waited 14 ms | 45.9 | 436 |
| 4, refilled to 2 while the other read waits | 35.4 | 429 |
| 3, refilled to 2 | 34.3 | 388 |
| **3, refilled to 1** | 27.4 | 386 |
| **2, refilled to 1, beside the class `latency`** | 22.7 | 324 |

The drive serves the nearest command, so the refills mattered more than the depth. A disk now counts as shared for 30 s instead of
1 s, or a volume that reads less than once a second would always meet a full queue.

## Log bandwidth

The logger wrote its whole queue in arrival order, so a write waited behind the 16 MiB window of an import.

| Group commit | Write p99 of the quiet volume, ms | Import, MiB/s |
| --- | --- | --- |
| In arrival order | 148 | 151 |
| Equal shares, 1.4 MiB while shared | 41.7 | 157 |
| Equal shares, 1.1 MiB while shared (7 runs) | 38 to 60 | 137 to 152 |
| **The same, and quiet volumes go alone after a large group** (3 runs) | 30.0 to 31.3 | 112 to 147 |

A group must exceed the largest append of 1 MiB, or a small append would wait for one more group.

The last step costs the import a rotation. In a simulation on 24 disks, an open-loop writer of 178 MB/s, which never backs off,
leaves its neighbour a p50 of 26 ms and a p99 of 67 ms without that step, and 23 and 118 ms with it. That tail is not explained.

## Log space

A volume that wrote 64 MB/s at random filled every log, and reclaim freed nothing until it had swept all runs.

| Design | Verdict |
| --- | --- |
| A threshold for each volume in each log, from its free space | Not built. Reclaim frees the oldest log, not the current one, so the writer would stop and go. |
| A fixed share of the cluster's logs | Not built. It would clamp a volume at the moment when its homes wake, although its backlog is shrinking. |
| **Pace the growth of a large backlog while reclaim runs** | The delay needs no estimate of the reclaim rate: it rises until both rates match. |

With passes over the oldest 1/32 of the data, the backlog holds at 57 to 59 GB and the mean log fill at 38 to 43%. The writer
gets 130 to 230 writes/s, nothing is refused, and the neighbour's longest write takes 59 ms. In the first version, pacing ended
whenever the policy ended a reclaim turn, and restarted from a higher backlog (70 GB). Reclaim now continues while writes are paced.

The simulator's open-loop client then queued a million writes, whose retries made the run take over 10 minutes. A connection now
sends at most 4,096 writes at a time, and the run takes under a minute.

## Bursts

164 MB/s for 2 s on six servers, of which three hold logs. `always-on` has a write p99 of 29 to 31 ms.

| Variant | Write p99, ms |
| --- | --- |
| Three log disks, at `e2686c0` | 297 |
| The same with the fair group commit | 2,206 |
| A fourth disk | 2,080 |
| **A fourth disk, a stripe over disjoint pairs, and overloaded streams stay in it** | 32.4 |

The first guess was that only the fourth disk was missing. But a stream left the stripe once an append took 70 ms, so a slight
overload ended with all writes on one pair. The new stripe was not measured with three disks, whose limit is about 170 MB/s.

## Cost

Virtual time, 24 servers; `c5c5c49` without and with all of the above:

| Run | Disk kWh | Read p99, ms | Write p99, ms |
| --- | --- | --- | --- |
| `office-week`, 3 racks, 0.6 h from hour 58, seed 301 | 0.4946, 0.4943 | 16.38, 16.48 | 25.23, 25.23 |
| The same, 8 h from hour 67, seed 302 | 3.438, 3.445 | 15.11, 15.14 | 23.53, 23.73 |
| `morning-surge`, seed 301 | 0.650, 0.645 | 17.04, 17.04 | 28.90, 27.79 |
