# A blank SCSI disk made an unplugged one unusable

## Found by

The model that wrote the SCSI support documented it as a limit.

## Symptom

After one start with a disk absent and a formatted one present, the absent disk could only be formatted, even if it held
the last copy of some data.

## Cause

The blank disk takes the vacant index, and the label had no way back.

## Fix

A returning disk regains its index if its replacement is absent, and the message for a replaced disk says so. Its
generations can exceed those of the replacement, so they are reset before any label lists it. The boot then counts it as
rolled back, and its copies are verified.

## Cost and limits

The two disks cannot serve at the same time, unless one is formatted.

## Tests

`test_unplugged_disk_regains_its_index_with_the_last_copy` in `tests/hardware/guest/test_scsi_reuse.py`, and
`DriveLabelTest.ReplacedDriveRegainsTheIndexOfItsAbsentReplacement`. `ReplacedDriveThatReturnsIsLeftOut` asserted the
old behaviour, and now has the replacement present.
