# The simulator's memory

## Problem

A week on 24 servers has 480 million writes. Every read must be checked, within 8 GiB. Three things
grow: the checker's map of latest writes, the tags in the two homes, and the contents of the logs.

## Tags: share instead of forget

The starting idea was to forget a range's tag once every home holds it. I rejected it on paper. After
forgetting, a stale entry in a read cache returns a tag that the checker can no longer judge, and a
migration that skips a range reads like one that copied it. Both would hide a stale read.

What I built forgets nothing:

- A run of sectors with one tag takes 8 bytes in a 4 MiB page.
- The writes of a sequential run share a tag. They are disjoint, so tag and offset still name one write.
- Every 6 simulated hours, a home page that equals the checker's page is shared, copy-on-write. The
  first version compared pages on every home write. I moved that to a sweep to save two cache misses a
  write. I did not measure the gain of sharing by itself.

`LoadDriverTest.HomesThatRevertAfterReclaimCauseStaleReadAndLostWrite` shows that the checks fail after
pages are shared.

## Logs: the wrong guess

I expected the tags to dominate, and the logs to hold about 2.5 hours of live records. In fact a run
reached 3.2 GB after 18 million requests, and 8 to 13 GB by hour 13. A segment is shared by all volumes
and is freed only when all have truncated it. The policy reclaims a small backlog after 12.5 hours, so one
quiet volume pins nearly every segment. At hour 8, about 60 GB of 190 GB of used log space was live.

| Option | Result |
| --- | --- |
| Copy log bytes into an arena for each page | The first version. It stored every trailer twice, since the summary repeats it. |
| Refer to the writer's buffers | Kept. By count, 85 instead of 130 bytes a record copy. A workday still reached 7.7 GB after 55 million requests. |
| Spill cold pages to a file | Not built: about 17 GB of disk for each run and workday. |
| Compact sparse segments in the product | Not built: it changes the energy that is being measured. It is worth trying for its own sake, because pinned segments also inflate the log fill. |
| Prune sealed segments in the simulator | Kept. |

Pruning reads each summary once, and erases the data of volumes whose streams the metadata store has
truncated. It also erases trailers and summaries, which only a node that restarts with live records
needs. So it starts after the last fault of a run, and skips servers that had one.

| 36 hours of `office-week` | `--keep-logs` | Pruned | JSON |
| --- | --- | --- | --- |
| 12 servers, load factor 0.06, `adaptive` | 785 MB, 84 s | 482 MB, 87 s | Identical |
| 6 servers, load factor 0.12, `offload` | 699 MB, 51 s | 219 MB, 53 s | Identical |

It is not exact in one case. A server that powered off with freed segments on a disk in standby scans
them after its boot instead of reading their summaries. That takes longer, so it errs against the
policy, and the probe `logger.damaged_summary` shows it.
The logger's own discards can hit the same probe.
It was hit 104 to 180 times in three of six full-size days; I did not compare those with `--keep-logs`.

## Result

On 24 servers, five runs peaked at 3.3 to 3.7 GiB in their first 28 to 32 hours, about 160 million
requests each. The tags keep growing with the written sectors, and I did not measure a whole week.

## Runs with faults

Pruning now also runs before and after faults, and keeps only the summaries. `solar-day` peaks at 6.6 GiB
on seed 1, against 7.6 to 8.6 GiB on seeds 1 to 5 before, although other changes lie between. The gain is
small because trailers share their bytes with the summaries. `long-cap` gained little: it had 10.7 GiB at hour
13, when I stopped it. Its records are mostly live, since second homes stay off.
