# Volumes that wait for a home stall the snapshot I/O of other volumes

**Finder.** A model tester.

**Symptom.** Under a hard cap, backups of archives waited for their homes. Snapshot reads, clones and reverts of a
volume with a powered home and the same manager then had no reply until the cap ended. Writes and trims of such archives
likewise stopped its writes.

**Cause.** `snapshot_read_bytes` and `preservation_bytes` are FIFO semaphores of the whole node. Their permits were held
while a read waited for a server.

**Fix.** `BackgroundIo::ReadWithinBudget` acquires both. It first reads one sector from each source that is off or in
standby, without a permit, and releases the permit if a source fails later. A preservation also waits for log space
without one.

**Cost.** One more read of a sector after a boot or spin-up. A read whose source has failed can exceed the node's
budget, within that of its volume.

**Test.** `tests/nbd/test_snapshot_stalls.py`: `test_snapshot_is_readable_while_other_volumes_wait_for_their_homes`.
