# Reclaim beside large writes

The deferral has since been deleted; see [device-layer.md](device-layer.md).

## Problem

With `passthrough` disks, 1 MiB writes at depth 32 ran at 0.6 to 1.0 times Ceph's rate. fio alone wrote and
synced 2,491 MiB/s on the test device, and spindown put 4.1 bytes there for each of 517 MiB/s. Half of that
was reclaim, of data that the benchmark overwrote two seconds later.

Figures are from fio on a default cluster, in virtual machines of 8 or 12 cores whose speed varied by a
factor of two within minutes. Compare them only within one table or sentence.

## A pass that stops short

A watermark says that every lower version is in the home or superseded, so a pass can aim at any committed
version. If it aims behind the newest writes, it skips whatever they overwrote, and the logs are still
truncated continuously. No message or format changes. With a short deferral forced on every write, 10,000
seeds of the fault simulation passed, and 6,103 of them ran such a pass.

**First attempt: defer every burst of large writes by 2 GiB**, and give up if 85% of that is still live.
It was expected to absorb short bursts too. It did not: the logs and the write buffer grew into new file
space and new memory, which is as slow here as reclaim. And a stream that overwrote nothing then had to be
read back from the logs. Writes/s in consecutive 6 s over 4 GiB, one run:

| | First | Second | Third |
| --- | --- | --- | --- |
| No deferral | 335 | 372 | 344 |
| Defer every burst | 369 | 166 | 346 |

**Chosen: defer only while overwrites are observed.** `ReclaimDeferral` remembers the offsets of the last
2 GiB of large writes. It starts when three quarters of recent writes repeat one of them, and keeps reclaim
behind by the longest such distance. Other streams never enter it. Over 1 GiB on 4 cores, together with the
larger groups below, two runs gave 1,052 and 1,118 writes/s, against 369 and 409 before and 566 and 582 for
Ceph. The cost is up to 2 GiB more in each log, and a burst of reclaim after the writes end.

A model's review found a bug: the age of pending data restarted with each pass, so `volume wake` could
return before the deferred writes were in the homes.

## Group and batch sizes

A group commit of 2 MiB never held two records of 1 MiB, because of their headers. With groups of 4 MiB,
deferred writes rose from 1,044 (566 to 1,337) to 1,313 (981 to 1,478) a second, in five alternating runs.

That broke a balance that nobody had designed: a long stream now outran reclaim. Depth 32 over 3 GiB, three
consecutive intervals of 5 or 6 s, one run for each row:

| Group, reclaim batch | Writes/s | Backlog, MiB |
| --- | --- | --- |
| 2 MiB, 2 MiB (before) | 477 / 520 / 493 | 90 / 29 / 52 |
| 4 MiB, 2 MiB | 527 / 561 / 553 | 634 / 1,095 / 1,555 |
| 4 MiB, 1/64 of the backlog within 1 to 8 MiB | 436 / 438 / 481 | 1,658 / 402 / 326 |
| 4 MiB, the uncommitted bytes within 1 to 8 MiB (chosen) | 607 / 643 / 621 | 47 / 43 / 61 |

Feedback from the backlog needs a standing backlog. The client's queue depth is known at once, and also
selects small batches when latency matters. Medians of four or five alternating runs:

| Reclaim batch | 512 KiB | 1 MiB | 2 MiB | 8 MiB |
| --- | --- | --- | --- | --- |
| p99 of random 1 MiB writes at depth 1, ms | 7.7 | 7.8 | 11.9 | 17.2 |

| Ranges in a batch | 32 | 64 (chosen) | 128 (before) | 512 |
| --- | --- | --- | --- | --- |
| 4 KiB writes/s at depth 32 | 20,375 | 19,855 | 18,827 | 20,815 |
| p99, ms | 5.6 | 6.8 | 8.2 | 10.3 |
| CPU, µs | 100 | 93 | 93 | 92 |

## Writing directly to the homes: not built

A throwaway build that dropped the data of large reclaim writes put two copies on the device, as a direct
path would. Over 3 GiB, in three alternating runs, it gave 973 (851 to 1,013) writes/s at depth 32 against 494
(398 to 506), and 435 against 372 at depth 1. That is an upper bound. A real path also needs a logged intent,
a sync of the checksum tree and the home table before each acknowledgement, and copy-on-write homes, so that a
power cut cannot tear both copies. It would add a second write path to recovery and fencing, and would apply
only while both homes are awake, which the power policy avoids.

## Short writes accumulate

A pass started after 64 MiB of any writes, a limit that had been chosen for large ones. For 4 KiB writes it
rewrote every checksum leaf of 1 GiB for 16,384 writes, and few of them merged. They now wait for half of the write
buffer, here 384 MiB. fio at depth 32 in three alternating runs, with CPU µs in parentheses. The host was
quiet only in the first.

| Writes/s | First 10 s | After 30 s |
| --- | --- | --- |
| 64 MiB | 21,548 (88) / 19,485 (93) / 12,601 (115) | 21,069 (87) / 8,885 (167) / 14,487 (115) |
| 384 MiB (chosen) | 23,714 (80) / 17,436 (84) / 13,648 (111) | 23,616 (81) / 9,012 (147) / 16,791 (99) |
| 384 MiB, and hold records until they are a third of those in flight | 20,181 (92) / 11,643 (116) / 13,204 (120) | 21,873 (87) / 12,335 (123) / 19,421 (87) |

The cost is a longer log and more buffered data. The high p99 of large writes had [another cause](hedged-appends.md).
