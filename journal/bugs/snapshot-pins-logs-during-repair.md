# A repair with a snapshot fills small logs

**Finder.** A model, with random `simulate` inputs.

**Symptom.** Without a cap, a disk of a 100 GiB volume with a snapshot failed. With logs of 64 MiB, 12,681 of 30,000
writes were refused. None was refused without the snapshot, without the failure, or with logs of the default size.

**Cause.** A lost home holds back truncation until it is bypassed or its run is copied. With a snapshot no home is
bypassed, because a catch-up could overwrite units while no home is readable to preserve them from.

**Fix.** [Homes hold extents](../homes-hold-extents.md). The preservation reads from any holder, so the condition is gone. Removing it earlier passed the test
and 200 seeds, but nothing would have protected the snapshot in such a catch-up.

**Test.** `tests/simulator/test_repair_with_small_logs.py`; the case with a snapshot failed before the fix. Since direct copies and the pacing
of writers, the repair of 100 GiB ends before any write times out, so that case has 300 GiB.
