# A killed backup left `qemu-nbd` running

**Finder.** A model tester.

**Symptom.** After a kill of `backup create` during the handshake with `qemu-nbd`, every later backup failed.

**Cause.** `qemu-nbd` exits only after a client has completed a handshake, and it kept the lock of `partial.qcow2`.

**Fix.** It runs under `setpriv --pdeathsig=KILL`. That signal follows the starting thread, so the job threads now end
together. A partial file that cannot be opened is replaced by a new one.

**Cost.** None.

**Test.** `tests/nbd/test_backup_faults.py`: `test_qemu_nbd_ends_with_a_killed_backup`.
