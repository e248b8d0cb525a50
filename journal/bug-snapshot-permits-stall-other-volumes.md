# Volumes that wait for a home stall the snapshot I/O of other volumes

**Finder.** A model tester.

**Symptom.** Under a hard cap, backups of archives waited for their homes. Snapshot reads, clones and reverts of a
volume with a powered home and the same manager then had no reply until the cap ended. Writes and trims of such
archives likewise stopped its writes.

**Cause.** `snapshot_read_bytes` and `preservation_bytes` are FIFO semaphores of the whole node. `SnapshotReader::Read`
and `Preserver::SweepRun` hold their permits while `BackgroundIo::Read` waits for a server.

**Status.** Open; no fix attempted.

**Test.** `tests/nbd/test_open_snapshot_bugs.py`: `test_snapshot_is_readable_while_other_volumes_wait_for_their_homes`,
a strict expected failure. It covers only `snapshot_read_bytes`.
