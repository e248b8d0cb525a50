# Writes are refused long after a cap has ended

**Status.** Open. Two causes are fixed.

**Finder.** `simulate --workload long-cap --racks 3 --seed 301`, analysed by a model. At `9bf788d` it refused 1,626,745
writes, and the p99 of reads and writes outside cap windows was about 600 s. It was not rerun with these fixes, so that
the causes below apply to it is inferred from scaled runs.

**Reproduction.** This takes about ten minutes.

```sh
printf '600000000,power_cap_percent,30\n3000000000,power_cap_clear,0\n' >events.csv
spindown simulate --workload office-week --racks 3 --seed 301 --start-hour 62 --hours 1.5 \
  --events events.csv --set manager.max_map_entry_count=400000 --timeline timeline.csv
```

**Fixed causes.**

1. All volumes of a node shared 48 slots for reclaim passes. After a cap, background passes held theirs for up to 1,200 s
   on busy disks, and an urgent pass of 8 s ran about once a minute. Volumes whose writes are paced or delayed now have
   48 slots of their own, and do not count their workers that are queued for the others.
2. The pass of a replacement cannot be interrupted, and covered its whole backlog as soon as writes were no longer
   paced. No log was truncated until it ended. It now covers at most 1/32 of the entries, or 2,048 if that is more.

| Scenario | Refused writes before | After | Last refusal after the cap, before | After |
| --- | --- | --- | --- | --- |
| The reproduction, with the cap cleared at 1,700 s | 284,025 | 0 | 40 min | None |
| The reproduction | 488,898 | 98,022 | 37 min | 38 min |
| One volume with 284 writes/s and a bound of 2,000,000; its off home fails under a cap of two machines | 448,286 | 332,394 | 55 min | 11 min |

**Still open.**

- In the reproduction, writes are still refused 38 minutes after the cap, and the run ends at 40. It was not traced after the fixes. Before
  them, both affected volumes had most runs on one overloaded disk and a migration from it, whose windows of 256 MiB took
  up to 290 s. Inferred: `Reclaimer::AdvanceNewHome` frees records too late and too rarely. Not tried: calling it from
  half of the backlog bound, or cancelling an optional migration while writes are delayed.
- While writes are throttled, one can outlast `manager.request_timeout_seconds`: 660 s against 600 s. Inferred: it waits
  for one of its connection's 4,096 slots; see `bug-write-outlasts-timeout.md`.

**Cost.** A node runs up to 96 passes instead of 48. Their batches still shrink to fit the memory budget. A replacement
with a large backlog needs more passes, and so more seeks.

**Tests.** `OverloadTest.UrgentPassDoesNotWaitForTheSlotsOfSlowBackgroundPasses` and
`OverloadTest.LargeBacklogOfAReplacementIsFreedBeforeWritesTimeOut` fail without the fixes.
`tests/simulator/test_cap_recovery.py` shows the exceeded timeout, and is expected to fail. The late refusals have only
the reproduction above.
