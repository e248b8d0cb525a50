# Read-ahead for reordered scans

## Problem

A sequence required each read to start at the end of the previous one. In the MSR trace `src2_1`, the 64 KiB reads
of a scan are displaced by up to about 1 MiB, so they were rarely prefetched. The policy saw overloaded disks, and spread them.

## Measurements

24 servers, virtual time, seed 1, one run each. The fleet is the first 36 hours of 96 volumes built from MSR traces.
The peak is `office-week` with `--start-hour 58 --hours 0.5`. A read continues a sequence within a window of 32 of its
lengths, at most 2 MiB. Gaps do not count toward the sequence's size, so strided reads are not prefetched early.

| Variant | Fleet: read p99, ms | Slow reads | Violated windows of 87 | Moves | Disk kWh | Peak: read p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Exact order | 29.2 | 64,272 | 35 | 267 | 26.10 | 17.0 |
| A: a reordered read counts once its sequence exceeds the window | 17.5 | 22,171 | 23 | 83 | 25.93 | |
| B: it always counts | 16.5 | 19,202 | 20 | 77 | 25.72 | |
| A, with the other changes | 17.4 | 21,634 | 22 | 97 | 25.93 | 17.0 |
| **B for read-ahead, A for cache promotion**, with the other changes | 16.9 | 20,775 | 22 | 88 | 25.83 | 16.9 |

The other changes were batched migrations, and idleness that ignores cache hits. B alone is slightly better here, but it
takes a repeated read of one block for a scan, so the cache would not promote that block. Energy at the peak did not change.
The fleet's 4,729 reads over 1 s wait for spin-ups, and are the same in every variant.

## Overlapping fills

With no sleep at all, queueing still violated 66 of the 407 windows of the fleet's week (seed 301). A log of each slow read
showed 26 of them in scans of `web_3`: unaligned reads of 1 MiB at about 130 MB/s. A miss waited only for a fill that covered
its last byte. Otherwise it read its whole range and a read-ahead again, beside the prefetches, so the disk transferred
many blocks more than once. A fill now omits the blocks at either end that are cached or in flight.

Reads over 20 ms of one trace on one disk, with idle periods cut to 3 s:

| Variant | `web_3` | `rsrch_0` | `src2_1` |
| --- | --- | --- | --- |
| Before | 212 | 661 | 12,629 |
| **Only missing blocks** | 119 | 338 | 3,305 |
| And prefetching by half of a sequence's length instead of a quarter | 116 | 336 | 3,759 |
| And by its whole length | 115 | 363 | 4,992 |
| And prefetching the gaps behind a reordered read | 120 | 338 | 3,524 |
| And a reorder window of 6 MiB | 119 | 338 | 3,305 |
