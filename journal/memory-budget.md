# One memory budget for each node

## Problem

The cache had all 4 GiB. Checksums (646 MiB), log indexes (2.8 GB for twelve full logs), redirect maps and queues came on top.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Bound of a log's index | A segment takes only its share of records, so fill, reserves and release requests work unchanged. | Counting live records, by reasoning: truncated records reappear at a boot. |
| Which volume waits for map memory | Its fill is size / (size + free), so the largest waits first and the sum never reaches the limit. | Equal shares, by reasoning: they waste most of the limit. |
| Checksums | Reserved in full, so that the simulator's sparse tables count like real ones. | Charging loaded pages. |
| Admission to an empty queue | Only its own limit counts. | Also requiring cache capacity. A copy's own batch then blocked its write for ever, in 12 of 1,000 fault seeds. |

## Cost

Virtual time, `office-week`, one weekday, 24 servers, seed 301. Home writes had 5% in these runs:

| Budget | Write buffer fraction | Disk kWh | Read p99, ms | Write p99, ms |
| --- | --- | --- | --- | --- |
| None, with a 4 GiB cache | 0.25 | 12.82 | 16.8 | 25.8 |
| 4 GiB | 0.25 | 13.38 | 16.8 | 27.1 |
| 4 GiB | 0.5 (chosen) | 13.23 | 16.8 | 26.0 |

The peaks were 246 MiB of log indexes, 136 MiB of maps and 28 MiB of recoveries. I expected home writes to be small. They
reached 423 MiB without a limit, and a limit of 152 MiB refused 44,000 of them. They now have 456 MiB; that was not rerun.

## The accounting was not enough

Highest resident MiB of `benchmarks/memory.py` with a budget of 1,024 MiB. Each row adds to the previous one:

| Change | `sas-10k` | `passthrough` |
| --- | --- | --- |
| Accounting alone | 1,187 | 1,553 |
| Cached blocks in a pool that returns free blocks to the system | 1,101 | 1,299 |
| Unaccounted resident memory is charged | 983 | 983 |

Evicted blocks are scattered, so they free no heap page. That is why the feedback needs the pool.
