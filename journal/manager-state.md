# The manager's state: commit order, redirect map and snapshots

## Problem

A hot volume holds millions of live records while its second home is off. The structures for them
must be small, cheap to update, and simple enough to trust under hedging and re-logging.

## Decisions

These were made by reasoning; the alternatives were not built.

- **Records commit in version order.** A hedge resends every uncommitted record, so a later record
  never commits first. The map and the cache then overwrite blindly, and the watermark of a pass is
  just the last committed version. Out-of-order commits would need a version check in both.
- **No record table.** A 32-byte map entry carries its version, stream and index, so a superseded
  record leaves memory at once. Reclaim, re-logging and start indexes scan one run's map instead. The
  map is a B-tree of sorted arrays of up to 64 entries, so a scan is sequential.
- **etcd holds snapshots of memory.** Any snapshot is valid, so a commit with an unknown outcome needs
  no resolution other than a later commit that overwrites it.
- **One reader for everything.** Client reads, reclaim, re-logging, repair and migration all ask for
  "the current contents of these ranges", and share source selection, failover and damage detection.
  A copy therefore ends at the committed version of its start, not at its source's watermark.

## Cost

Shares of `perf` samples in the manager's functions, on a shared and heavily loaded 32-core host:

| Load | Manager | Largest parts |
| --- | --- | --- |
| Simulator, `office-week`, 12 servers, 5 peak hours | 31% | cache about 7%, redirect map about 6%, both cache misses |
| Real processes, `benchmarks.throughput`, `cached` and `uncached` | 2.7% | cache lookups |

Raising the limit of concurrent reclaim passes from 48 to 256 gained nothing (0.585 against 0.584 kWh).
The first re-logging loop polled every 100 ms and committed after every step; under log pressure that
took 6% of the simulator's samples. It now waits for events and commits once for each release.

Prefetching a write's map leaf when its append is sent left the manager's share unchanged (30.9%
against 31.1%), and was dropped. Letting eager batches grow from 1 s to 10 s under continuous writes
cut the CPU time of 15 peak minutes of `idle-timeout` on 12 servers from 28 to 20 s (one run each).

## Bugs, and what found them

| Bug | Found by | Fix |
| --- | --- | --- |
| Recovery did not mark recovered records as allocated, so they read as zeros after reclaim. | review | One function applies a record in both paths. |
| Recovery trusted a restarted member alone if the partner's disk had failed, although a restart often cures such a failure. | review | Only an operator declares a member destroyed. |
| One corrupt sector on the only source restarted a repair forever and pinned the logs. | review | `VolumeState::lost_ranges`. |
| With full logs, records that only one member had accepted filled every reserve, and each interrupted recovery multiplied them. | fault simulation | A stream that keeps being refused is sealed and removed, also during recovery. Tails are deduplicated. |
| Streams of interrupted recoveries kept the recovery reserve. | fault simulation | They are dropped. Writing tails straight to the homes was rejected: after another crash, one home could hold a record that the next recovery discards. |
| Two erased members of an open stream looked like an unused stream, so reads returned an old version. | promise check | `NodeRecord::directory_boot_id`. |
| An empty or rolled-back home counted as a copy while its disk slept. | promise check | It is woken and checked after an unplanned boot. |
| After `power-cut-unwarned`, timed-out reads and their retries kept a disk's queue full: 6,010 reads failed. | simulation | At most 256 concurrent misses for each disk: 1,500 fail, all before the volumes serve again. |
| A hedged copy that committed after the last reclaim was never truncated. | fault simulation | It schedules a commit. |
| Recovery hung if a member was removed between the fetch of its index and the read of its tail. | fault simulation | Such a member counts as if it had never answered. |

## When to re-log for a logger that is short of space

Loggers ask at 70% full. Re-logging only from 80%, in smaller batches, saved 0.4% of disk energy over
4 peak hours on 12 servers (1.511 against 1.517 kWh, seed 1). But the simulator's peak memory rose from
2.9 to 4.7 GB, and write p99 in `morning-surge` from 29.8 to 35.3 ms. The threshold was reverted, and
the smaller batches were kept.
