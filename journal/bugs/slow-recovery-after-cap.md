# Writes are refused long after a cap has ended

**Status.** Fixed. The reproduction refuses no write. A client that offers more than its disks take gets their rate.

**Finder.** `simulate --workload long-cap --racks 3 --seed 301`, analysed by a model. At `9bf788d` it refused 1,626,745 writes.
At `9e2bd77`, with fixes 1 and 2, it has no failed read and no refused write, and no write takes 6 s.

**Reproduction.** `tests/simulator/test_cap_recovery.py` has one volume, and takes seconds. This takes about ten minutes:

```sh
printf '600000000,power_cap_percent,30\n3000000000,power_cap_clear,0\n' >events.csv
spindown simulate --workload office-week --racks 3 --seed 301 --start-hour 62 --hours 1.5 \
  --events events.csv --set manager.max_map_entry_count=400000 --timeline timeline.csv
```

**Fixed causes.**

1. Background passes held all 48 reclaim slots of a node for up to 1,200 s. Volumes whose writes are paced or delayed have 48 more.
2. The pass of a replacement cannot be interrupted, and covered its whole backlog. It covers at most 1/32 of the entries, or 2,048.
3. Those further slots were granted in FIFO order. The disk that lacked the oldest data ran passes for 10 to 25 s a minute, and otherwise
   queued behind slow passes that could free no record. It now comes first.
4. A volume reached its record bound although most records were superseded. From 70% of the bound, if two in three are, the live
   ones are re-logged, which needs no home.
5. Each truncation ended the lack of space for a moment, so expired writes kept waiting at a paced rate: 657 s against a timeout of
   600 s. That state now ends a minute after the last delayed or paced write. Refusals are batched, so they come up to 1 s late.
6. Client reads and migrations kept reading the disk whose reclaim the writes waited for. They now prefer another spinning home.
7. The paced rate was well below that of the homes, and the second homes could stop. See `write-pacing.md`. With 500 writes/s
   offered, the test's volume now completes about 950 a second until its queue is gone.
8. The gateway sends overlapping writes one at a time, and each waited 3 s in the manager's FIFO queue. The writes of hot ranges
   therefore kept timing out, about 40 a second, while the median latency fell from 490 s to 26 s. An old write now passes younger ones.

| Scenario | Fixes | Refused writes before | After | Last refusal after the cap, before | After |
| --- | --- | --- | --- | --- | --- |
| The reproduction, which ends 40 min after the cap | 1, 2 | 488,898 | 98,022 | 37 min | 38 min |
| The same | 3, 5 | 98,022 | 49,607 | 38 min | 33 min |
| One volume, 284 writes/s, the default bound, 8 h under a cap of two machines | 3 to 5 | 246,029 | 0 | 8 min | None |
| The same, with a bound of 3,000,000 and 5 h | 3 to 5 | 2,051,358 | 1,594,416 | 6 min | 12 min |
| The test with 400 writes/s, which ends 15 min after the cap | 6 | 106,554 | 80,851 | 15 min | 8 min |
| The test with 500 writes/s | 7, 8 | | | 12 min | Under 10 min |

**The limit.** The reproduction now refuses no write, but it no longer tests a recovery: with its small bound, busy volumes have
sustained writes before the cap, and no write waits when the cap ends. Before fixes 7 and 8, all 16 runs of a new volume had one home on the same disk. It reclaimed 100 to 230 entries/s, about
as many as arrived, so the queue of writes from the cap did not drain. The migration that would relieve the disk has
background priority, and copied under 6 GiB in an hour. Without a cap, no write is refused. Fix 6 does not help there, because the other
homes are saturated too: 62,965 writes were refused by 16 minutes after the cap. Not tried: a higher priority for that migration.

Such a volume's runs now [spread by their write load](../write-heavy-volumes.md), and its backlog is read back in log order. A disk then reclaims
365 scattered writes a second, against a computed 480. With that, the reproduction has no refused write and no failed read. Under the cap its write p99 is 14.3 ms, and its
longest write takes 0.57 s. The backlog falls from 16 to 4 GiB within ten minutes of the cap's end.

**Failed attempts.**

- Re-logging from one superseded record in two refused 63,892 writes by 7 minutes after the cap.
- Reading the data of urgent passes from the logs instead of the other home made them three times slower.
- Background priority for the passes to the other homes gained nothing. Eight workers for the saturated disk gained about 20%,
  and writes were still refused. Both were measured for three minutes only.

**Cost.** A node runs up to 96 passes. If the live records alone reach a third of the bound, fix 4 delays the first refusal but
lengthens the recovery (the fourth row): reclaim takes the oldest versions first, and those are no longer the oldest records.
While writes are delayed, a volume's reads use one disk less.

**Tests.** Each fails without its fix.

1. `OverloadTest.UrgentPassDoesNotWaitForTheSlotsOfSlowBackgroundPasses`
2. `OverloadTest.LargeBacklogOfAReplacementIsFreedBeforeWritesTimeOut`
3. `OverloadTest.PassWithTheOldestDataPrecedesTheOtherUrgentPasses`
4. `RecordBoundTest.SupersededRecordsDelayNoWriteWhileAHomeIsOff` and `...IsSlow`
5. `test_no_write_outlasts_its_timeout_after_a_cap`
6. `test_no_write_is_refused_ten_minutes_after_a_cap[400]`, when it was made
7. and 8. `test_no_write_is_refused_ten_minutes_after_a_cap[500]`, `WritePathTest.OldWritePassesYoungerWaitingWritesOfOtherRanges`
