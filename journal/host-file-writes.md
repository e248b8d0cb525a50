# Large writes on real files

## Problem

1 MiB writes at depth 32 ran at 90 to 320 a second, while the machine overwrote and synced 1 MiB in
0.6 ms. A third of the profile was the kernel initializing new page cache. A synced 1 MiB append to a
sparse file took 4.5 ms, seven times an overwrite. Logs reuse their lowest free segment, but a manager
truncated them only every 20 s, so a busy log kept growing into new file space.

## Options

One run on each of two virtual machines with 8 cores:

| 1 MiB writes/s | Depth 1 | Depth 32 | Files, GB |
| --- | --- | --- | --- |
| Truncate every 20 s | 113 / 122 | 237 / 219 | 8.0 / 8.8 |
| Truncate within 0.5 s after 128 MiB of writes (chosen) | 178 / 260 | 388 / 376 | 4.7 / 5.0 |

The cost is up to two etcd transactions a second from a volume that writes this fast.

The p99 latency at depth 32 stayed near 400 ms. These guesses did not fix it (one run each):

| | Writes/s | p99, ms |
| --- | --- | --- |
| Defaults | 359 | 442 |
| Group commits of 4 MiB, not 2 | 331 | 388 |
| No hedging (delay of 1 s) | 353 | 386 |
| Both | 294 | 310 |
| Allocator keeps freed pages for 10 s | 305 | 398 |

Each byte is written four times, to two logs and two homes, and in this benchmark all simulated disks
share one device. Reclaim runs in bursts, in which its 8 MiB writes compete with the 2 MiB log writes.

## Second pass: memory, not the device, was the limit

Direct I/O had been rejected because synced 4.5 KiB overwrites were equally fast (4,131 and 4,153 a second)
and 520-byte sectors were unaligned. That was the wrong load to test. With fio, four writers of new 1 MiB
ranges reached 794 MiB/s through the page cache, on three cores, and 2,098 MiB/s with `O_DIRECT`, on
under half a core. In these virtual machines the first touch of memory costs about 4 ms for each MiB.

Each row turns one change off in the same binary. fio on a default cluster, 12 cores, three alternating
runs of 3 s. The host was busy, most of all in the first run, so small differences mean nothing.

| Requests/s | Load | With all changes | Without this one |
| --- | --- | --- | --- |
| Direct I/O, and `RWF_DSYNC` for a single write | 4 KiB write, depth 1 | 2,246 / 2,437 / 2,032 | 522 / 1,680 / 1,433 |
| | 4 KiB write, 32 | 18,364 / 21,272 / 19,344 | 5,843 / 16,428 / 13,805 |
| | 1 MiB write, 32 | 389 / 608 / 572 | 423 / 469 / 443 |
| | 4 KiB read, 1, cold cache | 2,729 / 3,547 / 3,401 | 2,296 / 5,221 / 6,063 |
| Huge pages, and freed memory kept | 1 MiB write, 32 | 389 / 608 / 572 | 262 / 415 / 545 |
| One CRC32C for a forwarded buffer | 1 MiB write, 32 | the same | 319 / 558 / 596 |
| Large requests do not enter the cache | 1 MiB write, 32 | the same | 366 / 597 / 498 |
| Reclaim after 64 MiB | 1 MiB write, 32, p99 in ms | 169 / 88 / 93 | 215 / 173 / 137 |
| Batches of 128 ranges and 4 MiB, not 1,024 and 8 | 4 KiB write, 32, p99 in ms | 6.2 / 4.4 / 5.4 | 8.2 / 7.8 / 7.4 |
| A miss reads 64 KiB until the cache first fills | 4 KiB read, 32 | 8,023 / 58,748 / 50,914 | 46,246 / 50,226 / 45,859 |
| | The same, CPU µs | 186 / 46 / 56 | 83 / 77 / 85 |

- **Direct I/O costs cold reads.** The page cache had been a second, unbounded cache. A miss now pays the
  device's 80 to 90 µs. Rotating profiles keep the page cache, which hides the host behind the model.
- **The checksum cache and the cache bypass are within the noise** for writes, which the device limits
  once the other changes are in. The bypass row ran with an empty cache, its best case when off.
- **The 8,023 was not noise.** On a busy host a profile had the manager almost entirely in the kernel's
  zeroing of new huge pages for its cache, at 3,818 and then 8,580 reads a second. With four threads that
  populate the heap 64 MiB ahead, and a pause of fills after an insertion that stalls, the same host gave
  25,922 and 38,530 (one run each; the two were not measured apart).
- **The single-host cache was 256 MiB.** Three rounds of experiments assumed 4 GiB and could not explain a
  cache that never warmed. `cluster up` now sizes it by the host's memory, up to the reference 4 GiB. That
  changes a default and improves the read figures, so the benchmark reports both sizes.
- Batches of 2 MiB gave a p99 of 4.9 and 5.3 ms for 1 MiB writes at depth 1, against 9.1 to 11.5 ms with
  8 MiB, for about 10% of the rate at depth 32. Other options differed between those runs. 2 MiB was chosen.

## What did not work

One run each.

| Option | Result |
| --- | --- |
| Large `sendmsg` calls in io_uring's worker threads | 1 MiB writes 679 a second against 662; reads 1,672 against 2,203 |
| Group commits of 4 MiB, and reclaim after 128 MiB | 561 writes of 1 MiB a second against 609 |
| Holding records while one or two appends are in flight | 15,100 to 18,400 writes of 4 KiB a second against 17,700 to 22,800 |

## The remaining gap

The device writes at most 3,055 MiB/s, and each byte reaches it four times where Ceph's reaches it twice.
[reclaim-deferral.md](reclaim-deferral.md) continues from there, and revises the group and batch sizes.
