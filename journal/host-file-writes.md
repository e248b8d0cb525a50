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

## Direct I/O

Not used. With fio on a busy machine, synced 4.5 KiB overwrites ran at 4,131 a second through the page
cache and 4,153 with `O_DIRECT`; appends at 1,866 and 3,759. Logs overwrite in their steady state, and
520-byte sectors would need read-modify-write cycles to be aligned.

## Open

With a 64 MiB cache, which makes reclaim continuous, the same load ran at 425 writes a second with a p99
of 101 ms (one run), against 277 and 487 ms with the default cache. Starting reclaim by size on disks
without seeks is the next thing to try.
