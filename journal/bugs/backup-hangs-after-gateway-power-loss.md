# A backup hung after its gateway's host lost power

**Finder.** A model tester.

**Symptom.** The backup waited forever for a reply, and its lock failed every later backup.

**Cause.** Its socket had no keepalive, and a host without power sends no reset.

**Fix.** Backups and restores enable the keepalive of the other TCP connections before the handshake.

**Rejected or failed.** A read timeout would fail reads that wait for a boot or a cap.

**Cost.** None.

**Test.** `tests/nbd/test_backup_faults.py`: `test_backup_probes_a_silent_gateway`.
