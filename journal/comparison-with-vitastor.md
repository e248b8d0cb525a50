# Comparison with Vitastor

**The target of a geometric mean of 1.5 is missed: it is 0.92, and ten of 13 loads are below 1.0.**

Vitastor 3.2.3 had four OSDs on prewritten files with `O_DIRECT|O_SYNC` and `immediate_commit=all`, no checksums and no cache, and fio used its own engine. spindown was an `-O2` build with
four `passthrough` nodes and 48 MiB of cache each, behind NBD. Both keep two copies of 512 MiB, or of 16 times 32 MiB. They alternated three times, for 2 s a load.
**Servers and client shared four cores of a host with a load average of about 100**, so deep loads measure CPU time, and syncs competed with other users. Compare only within a row.

| Load | spindown, requests/s | Vitastor | Ratio by round | Server CPU µs of each | Data segments of each |
| --- | --- | --- | --- | --- | --- |
| 4 KiB read, depth 1 | 5,308 | 5,211 | 1.02 (1.02-1.05) | 404; 106 | 6.6; 2.0 |
| 4 KiB read, depth 32 | 25,731 | 32,986 | 0.78 (0.78-0.88) | 37; 23 | 1.7; 1.4 |
| 4 KiB read, depth 128 | 26,800 | 33,599 | 0.83 (0.63-0.84) | 42; 35 | 1.4; 1.3 |
| 4 KiB Zipf read, depth 32 | 28,686 | 29,872 | 0.96 (0.88-0.99) | 35; 29 | 1.8; 1.5 |
| 16 volumes, 4 KiB read, depth 8 | 32,353 | 46,316 | 0.65 (0.60-0.93) | 52; 26 | 1.8; 1.8 |
| 1 MiB read, depth 1 | 497 | 555 | 0.80 (0.75-1.09) | 1,844; 1,597 | 53.8; 28.6 |
| 1 MiB read, depth 16 | 990 | 672 | 1.59 (1.38-2.21) | 1,252; 1,366 | 49.5; 25.1 |
| 4 KiB write, depth 1 | 447 | 316 | 1.41 (1.38-2.22) | 950; 572 | 7.2; 4.2 |
| 4 KiB write, depth 32 | 7,865 | 11,105 | 0.76 (0.52-0.84) | 87; 86 | 1.6; 3.6 |
| 4 KiB write, depth 128 | 16,270 | 18,014 | 0.89 (0.89-1.10) | 64; 80 | 1.2; 2.8 |
| 4 KiB Zipf write, depth 32 | 8,496 | 8,293 | 0.94 (0.80-1.44) | 76; 123 | 1.5; 3.8 |
| 16 volumes, 4 KiB write, depth 8 | 16,023 | 17,307 | 0.91 (0.84-1.43) | 83; 98 | 1.6; 3.4 |
| 1 MiB write, depth 16 | 366 | 517 | 0.76 (0.67-0.76) | 3,625; 2,887 | 84.4; 55.4 |

## What stands in the way

- Vitastor's client sends a read straight to its disk: two messages. Here it passes the gateway, the manager and a home, and has a barrier. On 16 volumes that is twice the CPU time, which is the worst gap.
  Closing it needs the NBD server inside the node and a read lease.
- At depth 32 a write has the same CPU time in both, but one more hop, and waits for the log's previous group. Large writes put twice the bytes on the device.

## What did not close the gaps

Temporary switches in one release build, on 12 idle cores, three runs of 1.5 s. Thousands of 4 KiB requests/s. None was kept.

| | Read, depth 1 | Read, depth 32 | 16 volumes, read | Write, depth 32 |
| --- | --- | --- | --- | --- |
| Default | 5.0; 4.6; 4.6 | 48; 42; 49 | 108; 90; 85 | 18.9; 19.8; 18.3 |
| Managers beside their homes, which take the first 8 outstanding reads | 4.9; 5.0; 4.4 | 41; 44; 45 | 85; 89; 82 | 19.1; 19.1; 17.3 |
| The first 32, and two groups in flight on a log | 4.8; 5.2; 4.5 | 49; 42; 40 | 92; 94; 85 | 16.8; 17.2; 15.3 |
