# A write into a lost range gets no reply

**Finder.** A model tester, on real processes.

**Symptom.** After `accept-loss` and 16,384 scattered writes, further writes hung, and so did the trim that overlapped
them.

**Cause.** The manager refused the write with `kIoError`, which the gateway retries.

**Fix.** The refusal is `kNoSpace`. It follows the lookup of duplicates and is recorded, so a late duplicate cannot take
effect.

**Cost.** The client gets `ENOSPC` until it trims or overwrites whole lost ranges.

**Test.** `OverloadTest.WriteThatWouldSplitTooManyLostRangesIsRefusedFinally`. The tester's script passes.
