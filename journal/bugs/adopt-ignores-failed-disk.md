# An adoption ignored a disk that failed during the search

**Finder.** A model tester, after the fix of `adopt-takes-older-home`.

**Symptom.** `unlisted adopt` exited with 0 and served an older home.

**Cause.** The garbage collector set `scanned_generation` although a disk did not mount.

**Fix.** The record lists the unsearched disks, and each boot retries them. `adopt` refuses until such a disk is
searched or declared destroyed, and a later restore does not take its volumes for discarded. A drain or a plain `disk replace`
does not complete until then either.

**Cost.** One appended field, which a process of `d4f34c0` drops. A failed disk blocks every adoption until an operator
acts. The operator of the fault simulation therefore declares an unsearched disk destroyed, but only on the damaged
machine; its checks and timeouts are unchanged.

**Test.** `test_adoption_waits_for_the_search_of_a_failed_disk` and `test_replacement_of_an_unsearched_disk_does_not_complete`.
