# Pipelined group commit

## Problem

The logger submitted a group only after its predecessor had completed. The head had passed the log's end by then, so each
group lost a rotation: an append waited 1.5 rotations on average, and a log pair took half of a disk's transfer rate. The
simulated office peak had a write p99 of 26 to 34 ms, against a gate of 30.

The limit for an append at a random time is half a rotation on average and one at worst: 3 and 6 ms on `sas-10k`. A write waits
for the later of two disks, 4 ms on average.

## When to seal a group

| Option | Result |
| --- | --- |
| Submit at once while a slot is free | Not built. About 15 appends arrive in a rotation, so the first three take the slots. |
| Delay every group until the head is near, and queue a second only above 128 KiB (a prototype) | p99 21.9 and 20.6 ms on two other seeds, from 32.0 and 27.3. A wrong prediction delays an append, and the head may be at a read when the delay ends. |
| **Submit the first group at once, and time the ones behind it** | The first brings the head to the log. No append is submitted later than before, so a wrong prediction costs only the gain. It takes 2.5 times as many write commands. |
| Several groups on a device without rotation | 9,900 writes/s against 9,600 in the prototype, because a file has one sync at a time. Such logs keep one group. |

`GroupPacer` predicts from completion times and the configured rotation and transfer rates. Its margin of an eighth of a rotation
is the prototype's 0.7 ms for real processes. That margin, the tolerance for a disk of twice the configured rate, and the damping of late
completions were chosen by reasoning, and not measured apart. No real rotating disk has run this code.

## Torn groups

The plan was to drop every group behind a torn one, as a write-ahead log does. That was rejected. A torn group looks like a bad sector
in an acknowledged one, so the rule would discard intact acknowledged copies, also of other volumes, and silently lose them if the partner is
destroyed. It also needs a new format. Keeping them is safe: a torn group could already keep its later records, and a manager re-logs a tail with gaps.

What must hold is that the records of all boots agree. Two cases would break that, and each has a mutation:

| Case | Rule |
| --- | --- |
| A group beyond the stored reservation persists behind torn ones. The first scan ends before it, and a later scan revives it. | A group that needs a table is alone in flight. |
| A summary lists a group that then tears, or a segment is freed before its last groups pin it. | A segment switch waits for all groups. |

The first test of the first case passed without its rule, apart from a count of writes: the scan reads in steps of 4 MiB, and had found the group.

## The tail was the scheduler's

Pipelining halved the median and barely moved the tail. A trace of the appends over 20 ms showed reads of logged data on the same disk in 88% of them.
The disk's share rule held the second group back, and the drive served any nearer read first.

`spindown simulate --workload office-week --racks 3 --start-hour 58 --hours 0.5 --seed 11`, in ms:

| Variant | Write p50 | Write p99 | Read p99 | Read p99.9 |
| --- | --- | --- | --- | --- |
| Before | 13.2 | 33.8 | 18.0 | 38.7 |
| A: pipelined | 6.3 | 27.6 | 18.2 | 41.2 |
| B: A, and a contiguous small append is exempt from its share | 6.1 | 23.1 | 17.8 | 35.4 |
| B, and one read in the drive until another has waited 12 ms | 6.1 | 24.7 | 20.7 | 46.7 |
| The same, with single background commands instead of bursts | 6.1 | 24.2 | 20.6 | 46.4 |
| The same, with 30 ms | 6.2 | 24.5 | 25.4 | 61.7 |
| C: A, every small append is exempt, and a segment is reserved whole | 6.1 | 21.6 | 17.7 | 36.4 |
| C, and background reads of the log 12 ms apart | 6.1 | 23.5 | 18.2 | 41.7 |
| **C, and no new read once an append has waited 8 ms** | 6.1 | 19.8 | 17.9 | 40.2 |

Limiting the reads was a wrong guess: it hurt both sides. The final code reserves a segment whole only after one that filled within a minute, which keeps the scan of a
quiet log short. It suspends both scheduler rules once a read has waited 30 ms, because continuous appends would otherwise starve reads on a slow disk.

## Result

The same command on seeds that were not tuned to, before / after:

| Seed | 701 | 702 | 703 | 704 | 705 |
| --- | --- | --- | --- | --- | --- |
| Write p50, ms | 12.4 / 5.8 | 12.7 / 5.9 | 12.5 / 5.9 | 12.5 / 5.8 | 12.4 / 5.9 |
| Write p99, ms | 25.9 / 14.5 | 31.3 / 17.8 | 29.4 / 17.6 | 29.1 / 17.7 | 27.5 / 18.0 |
| Read p99, ms | 16.9 / 16.9 | 18.0 / 17.6 | 17.6 / 17.5 | 17.5 / 17.6 | 17.2 / 17.8 |
| Read p99.9, ms | 26.0 / 25.8 | 37.4 / 34.1 | 32.0 / 30.9 | 31.5 / 33.0 | 29.6 / 35.9 |
| Disk energy, Wh | 441 / 431 | 444 / 443 | 424 / 424 | 446 / 444 | 441 / 438 |

| Other loads | Before | After |
| --- | --- | --- |
| Real processes, default `sas-10k` cluster on tmpfs, fio with 1 MiB writes at depth 16 for up to 6 s, alternating, MiB/s | 114, 131, 110 | 297, 247, 300 |
| `noisy-tenant`, seed 301: the other volumes' write p99 and read p99, ms | 27.6, 17.6 | 16.4, 17.3 |
| The same, read p99 with the overloading tenant, s | 3.4 | 4.5 |
| Three times the office load, seed 706, 15 minutes: write p99, ms | 43.0 | 26.2 |
| The same, read p99, s. The cause was not examined. | 86 | 89 |

The import stripes over two pairs, whose limit is 320 MiB/s.

## What remains

The median is 1.5 times its limit. The p99 is three rotations: one read on either log disk costs a seek away and back, and no command can be recalled.
Reads of logged data would have to avoid the open pair. A streaming log also leaves no gaps any more, so background work on its disk gets only the bursts that prevent starvation.
