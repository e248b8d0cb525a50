# A node modified the disk file of another cluster

## Found by

A model tester, on real processes at `d4f34c0`.

## Symptom

A smaller foreign file was extended at the start. A foreign file that replaced a failed one was overwritten by the
probe.

## Cause

A file was extended when it was opened, and the probe repeated its write without reading the superblock.

## Fix

A read of a superblock opens the file without extending it. A probe first reads all superblocks, and fails if one is
foreign.

## Cost and limits

Each file is opened twice at a start.

## Tests

`FileDeviceTest.ReadOfASuperblockDoesNotExtendTheFile` and `DiskTest.ProbeLeavesAForeignFileUnmodified`.
