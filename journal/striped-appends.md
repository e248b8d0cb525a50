# Striping the appends of one volume

The 600-server surge of seed 202 had reads and writes of up to 104 s. A whole run took 72 minutes, so I
issued only the requests of the volumes above 1,500 requests/s, and printed each long write queue.

## Cause

One volume has 6,030 requests/s, and each minute multiplies that by a log-normal factor. Its writes never
exceeded about 5,500 a second, or 68 MB/s. Meanwhile its logs were at most 70% full and its backlog was at 8%
of the bound, so reclaim was not the limit. I had expected the disk's transfer rate. The surge's logs have
only about 120 MiB, and the window of uncommitted data is 1/64 of a log: 150 writes for each commit of 27 ms.

Reads waited because the gateway delays a request that overlaps an unresolved write. The most popular MiB of
a volume is written so often that its writes form chains, and each link costs one pass through the manager's
queue. A queue of about 1,300 writes, or 0.24 s, therefore persisted long after a burst had ended.

## Options

| Option | Result |
| --- | --- |
| A larger window | Not built. Commits get slower as a pair nears its transfer rate, which lengthens the chains. Beyond the hedge delay, both pairs would get every record. |
| Merge waiting writes in the gateway | Not built. It changes what a closed connection drops, and leaves the limit of one pair. |
| Stripe, and commit out of order | A watermark could pass an uncommitted version. `model/striping.pml` finds the lost write. |
| Stripe, and commit in order (chosen) | Recovery already orders records by version across streams, and needed one line. |

A stream cannot simply delay its committed index until earlier records commit: a hedged earlier record can be
queued behind that index on the same stream. A record that is durable early therefore pins its log position.

The width follows the mean uncommitted size, not a full window. With logs of the default size, a full window
means commits of over 100 ms.

One volume on 200 servers with 120 MiB logs, at a constant rate from a cold start, for 108 s. The other volumes
ran at a tenth of their rates. One run each; the latencies cover all volumes.

| Writes/s of the volume | Striping | Write p50 | Longest write | Longest write from 10 to 100 s | Reads over 1 s |
| --- | --- | --- | --- | --- | --- |
| 8,400 | off | 1,858 ms | 120 s, still growing | 96 s | 266,256 |
| 8,400 | on | 15 ms | 5.1 s | 0.15 s | 1,340 |
| 12,000 | on | 19 ms | 6.7 s | 0.45 s | 14,011 |

The longest writes with striping are from the first 10 s. At 12,000 a second, about 145 MB/s, they rose again to
3.5 s in the last 8 s. In 36 minutes at peak on 24 servers, no append was striped.

While reviewing, I found that a record could wait forever: its early copy was discarded with a sealed stream,
after its hedged copy had been ignored as redundant. Such a record is now sent again.

Removing the pin of an early record fails a unit test and the model, but only 1 of 1,000 fault seeds, by an
assertion. Its mutation, `truncate-early-record`, therefore runs the unit tests.

## The next limit

Seed 101 has a volume of 10,823 requests/s and 148 GB. Its backlog grew throughout the surge, and the live log
data reached 155 GB, so reclaim did not keep up. The logs of the core servers were used up after about 25 minutes, with
or without striping, while those of 190 reserve servers stayed empty. The overflow into the reserve required every
core log to exceed 60%. It now also starts at a mean fill of 65%.

| Overflow starts at | Longest write | Longest write in the last 50 s |
| --- | --- | --- |
| A minimum fill of 60% | 176 s | over 160 s |
| Also a mean fill of 65% (chosen) | 60 s | 0.11 s |

The delays begin just above a mean of 60%, where the overflow also ends, so an earlier start needs other
hysteresis. I did not measure that. The remedy for such a volume is a wider first home or larger logs.
