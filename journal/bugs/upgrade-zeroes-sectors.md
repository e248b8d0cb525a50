# The upgrade from 0.1.0 turned sectors with the checksum 0 into zeros

## Found by

A model tester, on real processes at `d4f34c0`.

## Symptom

A small Redis dump in an otherwise unwritten 512 KiB read as zeros after the upgrade, in both homes.

## Cause

Format 2 stores no leaf, directory or root whose checksums are all 0. The conversion took that for unwritten space.

## Fix

The conversion reads each unit that has no leaf and is no hole in the file. It is written if a nonzero sector has the
checksum 0. Other nonzero sectors are torn writes, which a log still covers.

## Cost and limits

The conversion of a file that was copied without its holes reads all of its free space once. Units that `d4f34c0` has
already converted stay zeros: they cannot be told from later writes of zeros.

## Tests

`Format2Test.SectorsWithTheChecksumZeroSurviveWithoutALeafADirectoryOrARoot` and
`Format2Test.TornFirstWriteWithoutALeafDamagesNoOtherSector`.
