# Device layer and strict drive model

## Problem

The disk model of 0.1.0 held the only scheduler and did what no drive does. It knew priorities and deadlines,
preempted background work between seek and transfer, read superblocks in standby, and charged nothing for checksums,
zeroing, partial sectors or the spin-ups of a boot. A timing prototype that charged only the checksum pages of client
reads raised read p99 at peak from 15-16 ms to 23-24 ms.

All figures below are virtual time, `sas-10k`, from
`simulate --workload office-week --nodes 12 --start-hour 58 --hours 0.6`.

## What each removed assumption cost

Each row adds to the previous one. Seeds 1 / 2 / 3:

| Model | Read p99, ms | Write p99, ms | Disk Wh | Background commands, thousands |
| --- | --- | --- | --- | --- |
| 0.1.0 | 16.8 / 16.6 / 14.2 | 20.6 / 20.3 / 20.8 | 252 / 228 / 248 | 937 / 955 / 1,819 |
| Whole commands without priorities, the host scheduler, superblocks on the platter | 17.1 / 17.6 / 15.0 | 21.1 / 19.5 / 23.0 | 255 / 232 / 249 | 1,705 / 1,320 / 2,863 |
| Home format 3 with charged checksums, batches of 1 MiB | 16.8 / 17.3 / 15.1 | 21.0 / 21.2 / 20.4 | 283 / 271 / 253 | 2,530 / 4,333 / 3,695 |
| Log format 3, a rotation for a partial sector | 16.7 / 17.3 / 15.0 | 21.2 / 21.6 / 21.9 | 284 / 275 / 255 | 2,529 / 4,306 / 3,703 |

The last two rows also contain unrelated changes of the policy. On seed 1 the third row spun up 24 more disks, and
idle power explains more of its step than active power does, so such a short run does not measure the format's energy.

A whole weekday (`--start-hour 48 --hours 24`, seed 1), before boots were charged their spin-ups:

| Model | Read p99, ms | Write p99, ms | Disk kWh | Background work, kWh | CPU seconds |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 15.0 | 21.7 | 7.50 | 0.30 | 484 |
| The third row | 16.7 | 23.5 | 7.81 | 0.63 | 779 |

## What each rule of the scheduler wins

Each row changes one value of the third row above, on seed 1:

| Variant | Read p99, ms | Reads over 20 ms | Disk Wh | Final reclaim, s |
| --- | --- | --- | --- | --- |
| Chosen | 16.75 | 5,460 | 282.5 | 292 |
| Four background commands instead of one | 20.58 | 17,540 | 300.3 | 164 |
| No second, contiguous command | 16.91 | 5,627 | 285.4 | 359 |
| Background commands of 64 KiB | 16.68 | 5,393 | 282.5 | 294 |
| Never fill the queue | 16.75 | 5,421 | 286.7 | 329 |
| Fill it after 1 s instead of 10 s | 16.84 | 5,763 | 282.3 | 289 |
| No bursts beside appends | 16.78 | 5,450 | 282.4 | 291 |
| No limit of 4 commands for a volume | 16.75 | 5,482 | 282.6 | 292 |
| No limit on overtaking | 16.78 | 5,482 | 282.6 | 290 |
| No reads through gaps | 16.75 | 5,492 | 282.8 | 291 |

The background depth is the only large effect. Commands of 64 KiB gain little for a quarter more commands. The last
four rules change nothing on this load. Bursts and the two limits are for a disk that is shared, and only unit tests
cover them: beside a volume with 256 queued reads, the longest of 500 reads of its neighbour took 42 ms.
Reading through gaps was not planned: without it, re-logging 4,096 adjacent records of 4 KiB took 8.2 s
instead of under 1 s, because each trailer between two records cost a rotation.

## Interface

- A command completes through an observer, not a future, so that a wrapper needs no allocation or coroutine.
- The device reports each command's service time. Deriving it from completion times would fail every file disk of an
  overloaded host as slow.
- The model first passed each write to the files at its submission, so a power cut never dropped a queued write. It now
  does so when the drive starts the command.
- A medium error becomes garbage in the named sectors. Every caller verifies checksums, so none needs a second error path.
  The superblock is the exception: an unreadable one must not cause a format.
- A disk reports `spinning_down` as soon as its timeout expires. Otherwise a scrub would keep it spinning forever.

## One data path

Cache warm-up, the pause of cache fills, [reclaim deferral](reclaim-deferral.md) and the early pass after 64 MiB ran only
on `passthrough`, and are deleted. Striping and the hedge rule now apply to every disk, and sizes follow the break-even
size. fio on four `passthrough` nodes with a 256 MiB volume, two alternating runs of 4 s on an overloaded host. The new build
also has both new formats, so this bounds the cost and does not isolate it:

| Requests/s | 0.1.0 | Now |
| --- | --- | --- |
| 1 MiB overwrites, depth 32 | 320 / 277 | 285 / 250 |
| 4 KiB reads on a cold cache, depth 1 | 5,327 / 4,615 | 3,151 / 3,083 |
| 4 KiB writes, depth 32 | 6,553 / 6,299 | 8,644 / 7,258 |

## Simulator speed

It is slower. CPU seconds for seed 3, run side by side on a busy host: 23.6 for 0.1.0, 28.2 for the second row of the first
table, and 33 to 36 for the third. A background piece used to take a quarter of a timer event, and the storage prefetched
its pages in batches. It now takes one event for its read and one for its write. In a profile of seed 1, 54,000 samples
were added to 131,000: about 7,000 in the device layer and the model, 8,000 in the simulated storage, 19,000 in the home
format, and the rest spread over allocation and other code.
