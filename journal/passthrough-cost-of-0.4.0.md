# What release 0.4.0 costs without disk delays

The changes for rotating disks were measured on a host that was too busy for `passthrough` rates. This comparison ran afterwards on an idle
machine with 32 cores: `benchmarks.throughput --scenarios uncached 16-volumes --without-ceph --rounds 1 --seconds 3 --warmup-seconds 1`,
three alternating runs of each release build. Cells are the median requests/s, with the range.

| Load | `b278678` | `b5c9eba` | Outcome |
| --- | --- | --- | --- |
| 4 KiB read, depth 1 | 7,721 (7,519-7,919) | 4,506 (4,357-5,264) | **42% slower** |
| 4 KiB read, depth 32 | 65,053 (60,656-68,992) | 65,539 (59,261-69,368) | |
| 4 KiB write, depth 1 | 2,645 (2,532-2,743) | 2,013 (1,970-2,395) | **24% slower** |
| 4 KiB write, depth 32 | 20,690 (18,447-23,227) | 19,416 (19,323-24,360) | |
| 4 KiB mixed, depth 32 | 27,921 (24,374-28,931) | 27,109 (26,843-29,462) | A third more CPU time |
| 1 MiB read, depth 32 | 1,770 (1,625-2,181) | 1,695 (1,679-2,200) | |
| 1 MiB write, depth 32 | 435 (427-457) | 487 (420-510) | A fifth less CPU time |
| 16 volumes, 4 KiB read | 159,151 (138,914-186,472) | 193,145 (118,765-194,830) | |
| 16 volumes, 4 KiB write | 60,403 (54,622-60,880) | 45,048 (41,285-46,136) | **25% slower** |
| 16 volumes, 4 KiB mixed | 96,764 (72,734-100,783) | 59,598 (48,763-62,318) | **38% slower** |

The four losses lie outside both ranges. The first guesses were the gateway's barrier, the new polling rule, and placement.

## Diagnosis

Packet counts, device bytes and the CPU time of each process separated the causes. The rates below are from the same kind of machine.

| Loss | Cause | Evidence |
| --- | --- | --- |
| Both loads at depth 1 | A log group on three nodes has three pairs, and its first one is arbitrary. Without the manager's node, a request takes two more messages. | 8.3 packets for a write instead of 6.3. `b278678` has the same two modes: 2,290 to 2,578 writes/s with a local member, and 1,860 to 2,333 without. |
| Reads at depth 1, in addition | With a local member, the gateway's barrier has four messages where the manager's has two. A cache miss also sends the confirmation apart from the data, which draws a bare ACK. | 7.7 packets instead of 6.6 on the same nodes, and a p50 of 180 to 190 µs instead of 143. |
| Both loads of 16 volumes | The first reclaim pass now starts after about 4 s instead of 7, inside the measured 3 s. No work was added. | 6.3 device bytes for each byte in that interval, and 9.0 in the later one of `b278678`. Over 15 s the mean write rates of three runs were 47,800, 54,100 and 39,700, against 46,700, 43,100 and 29,300. |
| None | The polling rule | At most 0.1 wakeups for a request at depth 1, in both builds |

## Changes

**A manager prefers a pair with a local member, if neither disk seeks.** Rotating disks keep the group's order, because a disk that takes appends is busy at any rate.
With this and [the new event loop](cpu-time-of-a-request.md), three alternating runs gave:

| 4 KiB | `b278678` | With both changes |
| --- | --- | --- |
| Read, depth 1 | 7,215 (6,786-8,033) | 5,841 (5,195-6,476) |
| Read, depth 32 | 59,738 (58,390-68,672) | 74,102 (71,105-77,940) |
| Write, depth 1 | 2,542 (2,466-2,812) | 2,356 (2,205-2,462) |
| Write, depth 32 | 22,989 (19,614-23,607) | 25,791 (22,747-26,190) |
| Mixed, depth 32 | 29,416 (28,576-33,706) | 31,928 (31,500-34,514) |

In a second series, writes at depth 1 were level in two rounds (2,254 to 2,528 against 2,290 to 2,578), and slower in a third on a contended host (1,618 and 1,706 against 1,860 and 2,333).

**Such a manager also keeps the barrier,** if no disk of its node seeks. That restores the messages of `b278678` for the reads at depth 1: 6.8 packets in both, on a loaded host.
Switching the barrier inside one cluster on a loaded host showed no difference at depth 1, and 5 to 10% for the manager's barrier at depth 32, within the spread.

Vitastor was not run again, so the geometric mean against it is unknown. Its large writes still put half as many bytes on the device.

## The final build

Three alternating runs of 3 s on an idle machine, median and range. **Restoring the packet count did not restore the reads at depth 1**, so that diagnosis was at best incomplete.
The mixed load again includes the first reclaim pass; it was not repeated with a longer window.

| 4 KiB | `b278678` | Now | Ratio |
| --- | --- | --- | --- |
| Read, depth 1 | 6,926 (6,314-7,563) | 5,225 (5,180-5,291) | **0.75** |
| Read, depth 32 | 57,690 (57,362-63,796) | 61,659 (61,325-63,660) | 1.07 |
| Write, depth 1 | 2,322 (2,263-2,646) | 2,208 (2,080-2,283) | 0.95 |
| Write, depth 32 | 21,039 (19,454-23,177) | 24,055 (20,452-24,294) | 1.14 |
| 16 volumes, read | 151,107 (134,314-198,098) | 187,477 (181,838-190,579) | 1.24 |
| 16 volumes, write | 49,211 (45,390-56,478) | 46,230 (39,939-47,815) | 0.94 |
| 16 volumes, mixed | 85,897 (79,868-91,777) | 53,946 (50,625-59,925) | **0.63** |

The four loads of 1 MiB had ratios of 0.94 to 1.10.

## Both remaining losses came from the benchmark

**Depth 1: each build had used its own load generator.** `block_load` runs on the product's event loop. The old polling rule held for a process without any RPC, so that client
busy-polled by accident, and the new one sleeps. Packet timestamps showed about 35 µs more at the client and 10 µs more in the gateway's send, which wakes it. The nodes' hops were unchanged.
Median µs of a cached 4 KiB read on 12 idle cores, four runs:

| Servers | Old client | New client |
| --- | --- | --- |
| `b278678` | 74, 55, 75, 74 | 114, 103, 127, 125 |
| New | 59, 61, 54, 63 | 97, 98, 104, 124 |

The new servers are faster with either client, because they always have a local log member. The client keeps sleeping, as real ones do. Use `--baseline`, which runs one client against both binaries.
Polling without `sched_yield` changed nothing.

**The mixed load: the window.** Both builds alternate between 50,000 and 100,000 requests/s with the reclaim passes. Over 16 s, three runs gave about 68,000, 74,000 and 67,000 for `b278678`, and 69,000, 73,000 and 71,000 now.
The first 4 s of writes are slower now, 39,000 to 49,000 against 51,000 to 68,000, and include the reclaim of the initial fill.

A last comparison used one client, 2 s for each load, and 10 s for 16 volumes. The machine was disturbed: the third run of the new build lost 62 s of CPU time to its host, and the first 3 s.
Only the second pair was quiet, and **the medians do not show that the new build is faster.**

| 4 KiB, requests/s | `b278678` | New |
| --- | --- | --- |
| Read, depth 1 | 4,514; 4,470; 4,221 | 3,942; 5,559; 4,566 |
| Read, depth 32 | 45,934; 56,068; 58,188 | 39,286; 74,704; 49,287 |
| Write, depth 1 | 2,005; 2,240; 2,255 | 1,879; 2,482; 1,628 |
| Write, depth 32 | 23,898; 23,503; 21,196 | 19,004; 25,252; 9,453 |
| Mixed, depth 32 | 28,954; 26,583; 27,219 | 20,606; 33,305; 22,769 |
| 16 volumes, read | 136,416; 181,002; 127,119 | 125,737; 186,856; 131,993 |
| 16 volumes, write | 36,313; 58,468; 44,536 | 42,532; 62,507; 23,022 |
| 16 volumes, mixed | 64,992; 99,980; 63,453 | 70,360; 88,789; 77,279 |
