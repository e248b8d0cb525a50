# A formatted SCSI disk kept its home table

## Found by

A model tester, on `scsi_debug` disks in a guest at `d4f34c0`.

## Symptom

A new cluster on formatted disks listed and served the volumes of the old one. With a larger capacity than before,
acknowledged writes failed with `EIO` after a restart.

## Cause

A node wrote zeros to the superblocks of a formatted disk. The mount takes such a region for a new file and erased
nothing, so the old checkpoint was loaded with the table layout of the old capacity.

## Fix

The node writes invalid, nonzero superblocks. The mount then erases the tables before it stores a superblock, so a crash
repeats the erasure. By reading, the erased 8 MiB missed the second checkpoint of a disk above about 5 TB; that area now
grows with the region.

A mount that finds a layout of another capacity loads the whole table and stores it in the right layout, which repairs
disks that `d4f34c0` has reused. Refusing them would have failed both homes of a run at once.

## Cost and limits

The first mount of a SCSI disk writes about 32 MiB. The one-time move of a table is not atomic: a crash during it can
damage pages, which are then repaired from the other home. Old volumes that `d4f34c0` has already mounted stay in
`unlisted list`.

## Tests

`test_formatted_disk_keeps_no_home_table` in `tests/hardware/guest/test_scsi_reuse.py`, and
`ChecksummedDeviceTest.TableWithTheLayoutOfAnotherCapacityIsMoved`.
