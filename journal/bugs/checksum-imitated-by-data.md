# Data with its own CRC-64 had the checksum of zeros

## Found by

A model tester, on real processes at `d4f34c0`. A model's design review added the saved sectors and the log blocks with
other data.

## Symptom

A zeroed or rolled-back sector with a Redis dump was served without an error, and reclaim copied it to an intact
machine.

## Cause

The data checksum was CRC-64/Jones without inversions, the function that Redis appends to a dump.

## Fix

Units, log blocks and saved sectors use a weighted sum of XXH3 hashes plus a constant. A mismatch is checked against the
old function, so no layout changes. A partial write recomputes the checksum from the verified unit. The scrub replaces
the old checksum of each unit that it verifies.

## Cost and limits

The superblock has version 4, so `d4f34c0` refuses a disk that this release has mounted. Accepting two functions costs
one of 32 bits of detection. A partial write hashes its unit twice. Old data stays exposed until its first write or
scrub. The build needs libxxhash.

## Tests

In `ChecksummedDeviceTest`: `SectorWithItsOwnCrc64DiffersFromZerosAndFromItsOtherVersions`,
`TornSavedSectorWithItsOwnCrc64IsNotRestored` and `ChecksumOfFormat3IsAcceptedUntilAWriteOrAScrubConvertsIt`; and
`LogChecksumTest`. `DiskFormatTest` keeps the bytes of format 3 beside the new ones.
