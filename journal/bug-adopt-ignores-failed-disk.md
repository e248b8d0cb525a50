# An adoption ignores a disk that failed during the search

**Finder.** A model tester, after the fix of `adopt-takes-older-home`.

**Symptom.** `unlisted adopt` exited with 0 and served an older home. `discard` still protects the newer one.

**Cause.** The garbage collector sets `scanned_generation` although a disk did not mount.

**Fix.** Open; none was attempted. The record must list the unsearched disks.

**Test.** `test_adoption_waits_for_the_search_of_a_failed_disk` is expected to fail.
