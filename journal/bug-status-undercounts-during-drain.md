# `status` shows too few copies during a drain

**Finder.** A model tester, on real processes of `92582e7`.

**Symptom.** Without a fault, `status` showed no copy in 84 of 314 samples of a drain with many short runs, and in 1 of 16 with equal disks.

**Cause.** By reading: until the leader has the layout of the latest report, it discounts every home on a disk that receives a copy. That
[prevents an overcount](bug-status-counts-invalidated-home.md), because the report does not name the run.

**Fix.** Open; none was tried. The report would have to name the invalidated homes. An undercount permits no unsafe action.

**Test.** `DroppedHomeTest.CopiesOfOtherRunsToItsDisksLeaveAHomeCounted` is expected to fail.
