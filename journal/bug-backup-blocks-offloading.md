# After a backup, writes wait for a powered-off home

**Finder.** A model tester.

**Symptom.** With a snapshot, which every backup leaves, and both homes off, writes stopped after 19,073 distinct 64
KiB units, with the logs under 1% full. They waited for a boot, or failed with `ENOSPC` after 600 s under a cap of two
machines.

**Cause.** `Preserver::AdmitWrite` counts 68 KiB for each pending unit against 1/32 of one log. Above that bound it
admits no write until it has read the old data from a home.

**Status.** Open; no fix attempted.

**Test.** `tests/nbd/test_open_snapshot_bugs.py`: `test_writes_are_offloaded_after_a_backup`, a strict expected failure
with logs of 256 MiB.
