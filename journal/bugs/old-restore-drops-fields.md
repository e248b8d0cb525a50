# The restore of an earlier release dropped the fields of a later one

**Finder.** A model tester, on real processes of `679e0ca`.

**Symptom.** `metadata restore` of `d4f34c0` took the exports of an upgraded cluster and exited with 0. The fenced names were
gone, and a fenced client wrote a recreated volume. Absent sectors and unlogged snapshot entries would be lost in the same way.

**Cause.** A restore encodes records again, and never checked the feature level.

**Fix.** It checks the level. Because `d4f34c0` cannot be changed, backups and exports have a new magic, which it refuses.

**Cost.** A format change of those files; the earlier ones are still read. The journals in a node's directory keep their magic, for
rolling upgrades, so `d4f34c0` can still restore a local cluster directory of this release if someone runs it there.

**Test.** `MetadataRestoreTest.RefusesTheFeatureLevelOfALaterRelease` and `test_backups_and_exports_have_a_magic_that_d4f34c0_refuses`.
