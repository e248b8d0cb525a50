# Comparison with Vitastor

**The target of a geometric mean of 1.5 is missed: it is 1.26, and three of 13 loads are below 1.0.** An earlier series on four cores that other users kept busy gave 0.92.

Vitastor 3.2.3 had four OSDs on prewritten files with `O_DIRECT|O_SYNC` and `immediate_commit=all`, no checksums and no cache, and fio used its own engine. spindown was an `-O2` build with
four `passthrough` nodes and 48 MiB of cache each, behind NBD. Both keep two copies of 512 MiB, or of 16 times 32 MiB. They alternated three times, for 3 s a load.
Servers and client had five cores to themselves, but **the device was shared**: one synced write took 2.6 ms, and the device stalled during two of Vitastor's loads, which gives the ratios of 24 and 33.

| Load | spindown, requests/s | Vitastor | Ratio by round | Limit |
| --- | --- | --- | --- | --- |
| 4 KiB read, depth 1 | 5,210 | 4,407 | 1.32 (1.18-1.56) | Design: 6.6 messages against 2; the device takes 73 of 159 µs |
| 4 KiB read, depth 32 | 52,837 | 45,044 | 1.09 (1.00-1.29) | Design: the hops. The client allows 77,000, or 1.7. |
| 4 KiB read, depth 128 | 69,008 | 50,251 | 1.31 (1.27-1.65) | Client: fio takes 12 µs a request, which allows 81,000 |
| 4 KiB Zipf read, depth 32 | 73,610 | 39,111 | 1.71 (1.50-2.28) | Client |
| 16 volumes, 4 KiB read, depth 8 | 79,229 | 65,214 | 1.21 (0.92-1.58) | CPU: 4.7 of 5 cores, 47 µs in the servers against 29 |
| 1 MiB read, depth 1 | 1,279 | 878 | 1.46 (1.32-2.77) | Design: two hops that store and forward |
| 1 MiB read, depth 16 | 1,894 | 876 | 2.23 (1.71-2.24) | Device: 2,097 |
| 4 KiB write, depth 1 | 391 | 378 | 1.34 (0.78-24) | Device: 380 |
| 4 KiB write, depth 32 | 7,792 | 12,585 | **0.62** (0.54-33) | Design: the median write waits for 1.5 syncs |
| 4 KiB write, depth 128 | 19,468 | 14,875 | 1.64 (1.31-2.06) | The same |
| 4 KiB Zipf write, depth 32 | 7,926 | 7,762 | **0.91** (0.72-1.02) | The same |
| 16 volumes, 4 KiB write, depth 8 | 22,249 | 13,759 | 1.62 (1.19-2.14) | The same |
| 1 MiB write, depth 16 | 448 | 537 | **0.83** (0.80-1.27) | Device: four copies of 448 against 1,692 MiB/s |

## What stands in the way

- Vitastor's client sends a read straight to its disk. Here it passes the gateway, the manager and a home, and has a barrier. Closing that needs the NBD server inside the node and a read lease.
- A write waits for the log's previous group, and then for its own, while Vitastor syncs concurrently. That loses when syncs are slow. In one earlier round, in which a whole write took 0.5 ms, the ratio at depth 32 was 1.42.
- Large writes put twice the bytes on the device.

## Prefetching serial long reads

Each hop forwards a read only when it has all of its data, and nothing was prefetched from a disk without seeks. The only read of a volume now prefetches in pieces of 256 KiB, if it exceeds 128 KiB and continues a sequence.
In two alternating runs, 1 MiB reads at depth 1 rose from 574 and 667 to 1,228 and 1,004 MiB/s, and those at depth 16 did not change.

## What did not close the gaps

Temporary switches in one release build, on 12 idle cores, three runs of 1.5 s. Thousands of 4 KiB requests/s. None was kept.

| | Read, depth 1 | Read, depth 32 | 16 volumes, read | Write, depth 32 |
| --- | --- | --- | --- | --- |
| Default | 5.0; 4.6; 4.6 | 48; 42; 49 | 108; 90; 85 | 18.9; 19.8; 18.3 |
| Managers beside their homes, which take the first 8 outstanding reads | 4.9; 5.0; 4.4 | 41; 44; 45 | 85; 89; 82 | 19.1; 19.1; 17.3 |
| The first 32, and two groups in flight on a log | 4.8; 5.2; 4.5 | 49; 42; 40 | 92; 94; 85 | 16.8; 17.2; 15.3 |
