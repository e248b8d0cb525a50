# One unreadable sector stopped every later backup

**Finder.** A model tester.

**Symptom.** Every later backup resumed the unreadable snapshot and failed, also after the sector was rewritten. The
command's other volumes got no file.

**Cause.** A final `EIO` was treated like an interruption.

**Fix.** An `EIO` reply of the source fails only that volume. The others are finished, `.unfinished` is cleared, and the
command exits with 1.

**Cost.** The newest files of one cut can then belong to different instants; the error names the volumes.

**Test.** `tests/nbd/test_backup_faults.py`: `test_unreadable_snapshot_fails_only_one_backup_of_its_volume`.
