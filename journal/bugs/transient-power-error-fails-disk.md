# One aborted power command failed a SCSI disk until a restart

## Found by

A model tester, on `scsi_debug` disks in a guest at `d4f34c0`.

## Symptom

After one ABORTED COMMAND on STOP UNIT or TEST UNIT READY, the disk stayed failed and its homes moved.

## Cause

Only unit attentions were retried, and a disk was probed only after a failed transfer.

## Fix

Aborted commands and busy drives are retried too. A disk that fails by a power command, or by an overdue spin-up or
spin-down, is probed.

## Cost and limits

The retries of one command take up to 0.6 s.

## Tests

`test_aborted_power_commands_are_retried_and_then_probed` in `tests/hardware/guest/test_scsi_reuse.py`.
