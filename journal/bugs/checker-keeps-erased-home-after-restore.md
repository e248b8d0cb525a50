# The status checker kept a home as erased after a restore had reset its watermark

- **Found by:** Fault seed 110054421: "status shows 2 copies of volume 10, but run 0 has 1".
- **Sequence:** The manager committed the first watermark of the homes. The disks of n02 were then erased, and the
  metadata store was lost. The restore returned the preceding `VolumeState`, with watermark 0 and start index 0. No log
  had been truncated, because a truncation waits for the logger's journal, and the recovery found all 11 ranges.
- **Cause:** The checker, not `status`. A home with watermark 0 is empty by definition, and the logs hold every write,
  so `RecordStorageChange` lists only homes with a higher watermark in `erased_homes`. It evaluated that condition once,
  on a state that the restore discarded.
- **Fix:** `MetadataChecker` removes a home from `erased_homes` if a restore stores it with watermark 0. A higher
  watermark, an ordinary commit and a rolled-back store keep the entry. The scan of the disks is unchanged.
- **Tests:** `MetadataCheckerTest`, and the seed in `regression_seeds.txt`.
