# The target of a copy reads from the source

## Problem

The repair of a 900 GB disk took 43 to 53 minutes, against 11 on one link. Every byte passed through the volume's manager, with one write of
1 MiB in flight, so the target lost a rotation for each and reached 84 of 168 MB/s. A volume was rebuilt on four disks. An earlier trial with
writes of 4 MiB, 12 disks and no pacing halved the time, but saturated the link: read p99 rose to 182 ms.

## Options

| Option | Verdict |
| --- | --- |
| Several writes in flight from the manager | Not built. Each byte still takes the manager's link twice, and at night few servers have managers. A later write also supersedes a queued one, which retries depend on. |
| A `WriteHomeRequest` that mixes pieces from the manager with ranges from the source | Not built. A unit of a replacement must be written whole, so the target would have to merge both. |
| One request that the target pipelines, bounded by time | Chosen. It keeps the sequence, the fence and the write lock of a write. A bound in bytes would delay the replacement's reclaim for over a minute on a busy disk. |
| A byte budget from the leader | Not built. Each end of a link knows its own use at once, and no leader is needed. |
| A rate limit at each node, for sending and for receiving | Chosen: 1,000 MiB/s, 84% of the link. A read waits before its admission, so it holds no memory. |
| A further budget for each disk | Not needed in these runs. The scheduler gives a copy only the time that client reads leave. |

A replacement needs no logged data with the copy: its missing units have no entry at or below its watermark, and its passes write the later ones. A
migration gets the entries above the source's watermark afterwards. Every failure falls back to the earlier path, which alone handles damage and loss.

## Results

Virtual time, `office-week`, 24 servers in 3 racks, default settings, development builds: `make benchmark BENCHMARK=repair_time`. The fault is
`fail_disk,34` or `destroy_node,2`, after 10 minutes. Seed 1 is the one on which the width was chosen.

| Repair, min | Before | Direct copy, 4 disks | 8 disks | 12 disks | Limit |
| --- | --- | --- | --- | --- | --- |
| Disk, Saturday night, seed 1 | 43.2 | 24.6 | 15.3 | 15.3 | 11 on the link; 14.2 at the paced rate, with the source's boot |
| Disk, peak, seed 1 | 52.7 | 32.8 | 21.1 | 21.1 | The same |
| Disk, peak, seed 2 | 24.0 | | 15.3 | | The same |
| Disk, peak, seed 3, from the end of the load | 21.3 | | 15.3 | | The same |
| Server, Saturday night, seed 1 | 240 | 165 | | | 132 on the partner's link; 157 at the paced rate |
| 17 TB on a `nearline-7200` disk of 20 TB, 6 idle servers | Not measured | | 303 | | 227 on the link; 270 at the paced rate |
| Disk (`fail_disk,10`), 120 servers at 3% of the peak load | Not measured | | 17.1 | | As for 24 servers |

There is no figure for 120 servers at peak. The one run had no complete repair. At 3% of its load, the server of disk 34 powers off a minute before the fault,
and the failure is never noticed.

In seed 3 no copy completed until the final reclaim had booted every server, so the whole times were 65.3 and 38.3 minutes. The disk had second homes, and
its server was probably off: nothing notices such a failure.

| During the repair at peak | Before | After |
| --- | --- | --- |
| Reads over 20 ms, seed 1 | 0.31% | 0.34% |
| Reads over 20 ms, seed 2 | 0.33% | 0.44% |
| Median read p99 of the 10 s rows, seeds 1 and 2 | 15.8, 15.9 ms | 15.8, 16.7 ms |

These omit the first three minutes, in which reads wait for the partner's boot. The reads beside a server's repair at peak were not measured.

Eight disks instead of four cost 0.1% of the disk energy in the 12 hours from Wednesday 18:00, at a tenth of the load: 6.052 instead of 6.047 kWh.

On real processes, 768 MiB were repaired beside a checked load, alternately with each build, on an overloaded host. With four disks in each node that
took 14.0, 13.8 and 13.9 s before, and 12.5, 12.6 and 12.3 s after; most of it is probably a spin-up. With one disk in each node, which also takes the appends, it took
27.6, 25.8 and 26.6 s before, and 21.8, 26.2 and 24.7 s after: no clear gain.

3,000 fault seeds pass. 2,396 of them copy directly, and 918 fall back at least once. 13 of the first 60 catch `copy-without-logged-ranges`.

## Where the time goes

The disk at peak, seed 1, has 39 runs. Half are complete after 11.9 minutes, 90% after 19.2, and all after 21.1.

| Cause | Evidence |
| --- | --- |
| The source's server boots | The first copies start after 61 s. |
| The target disks are the bottleneck, not the link | The runs go to only seven disks of one server, whatever the width, and average 0.7 GB/s. |
| Volumes share those disks | Each manager has one copy for each disk, so a disk takes up to three at once. A run takes up to 600 s, and about 160 s alone. |
| The tail | In the last four minutes, two volumes remain. |

## What stood in the way

[Several partners](partners.md) address both.

| Target | Obstacle |
| --- | --- |
| A disk in 15 minutes at peak | Placement sends a repair to one server, and ignores how many copies each disk already has. |
| A server in 60 minutes | All its other copies are on one partner, and that link is 95% used at the paced rate. It needs at least three partners. |
