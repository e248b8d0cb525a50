# After a failover, a query of a dirty bitmap spins a disk up

**Finder.** A model tester.

**Symptom.** After a restart of the manager and `volume sleep`, one `BLOCK_STATUS` for `qemu:dirty-bitmap:old` woke a
home disk, although `docs/reference/nbd.md` says that this command wakes none.

**Cause.** `SnapshotReader::FindChanges` needs the slot table, which a new manager loads lazily from the homes.

**Status.** Open; no fix attempted. A conservative answer without the table would make the next incremental backup as
large as a full one, and an exact one needs a copy of the table outside the homes.

**Test.** `tests/nbd/test_open_snapshot_bugs.py`: `test_dirty_bitmap_wakes_no_disk_after_a_failover`, a strict expected
failure.
