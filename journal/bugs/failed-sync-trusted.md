# A restarted node trusted the page cache after a failed sync

## Found by

A model tester, on real processes at `d4f34c0`.

## Symptom

After a thin pool was full for some seconds, `status` showed two copies. The next orderly reboot lost the volume.

## Cause

Linux marks the pages of a failed writeback as clean. The next process read a journal record from the page cache and
chained later records to it, although the disk did not have it.

## Fix

`PosixStorage::OpenFile` evicts the file from the page cache after its sync. That covers logs, homes, the metadata
journal and the identity file. After a device error, `FileDevice` opens both of its files again.

The eviction alone failed: the nodes did not start again. On the test kernel, ext4 returns `EIO` for the newly allocated
blocks of a failed writeback until they are written or the file system is mounted again. The metadata journal now treats an
unreadable sector like a torn frame, and `FileDevice` treats a long unreadable range as medium errors.

## Cost and limits

A restarted node has a cold page cache.

## Tests

`PosixStorageTest.OpeningAFileEvictsItsCleanPages` checks the eviction. It does not provoke a failed writeback, which
needs root and a loop device.
`FailedSyncJournalTest` and `FileDeviceTest.LongUnreadableRangeInAReadableFileIsAMediumError` cover the unreadable blocks.
