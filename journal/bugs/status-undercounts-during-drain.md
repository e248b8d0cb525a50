# `status` shows too few copies during a drain

**Finder.** A model tester, on real processes of `92582e7`.

**Symptom.** Without a fault, `status` showed no copy in 84 of 314 samples of a drain with many short runs, and in 1 of 16 with equal disks.

**Cause.** By reading: until the leader has the layout of the latest report, it discounts every home on a disk that receives a copy. That
[prevents an overcount](status-counts-invalidated-home.md), because the report does not name the run.

**Fix.** A report lists each stored home with its run, disk and verified boot. While the report is newer than the leader's `VolumeState`, the
count comes from that list alone. That replaces the discount, and the verified boots that the leader retained from earlier reports.

**Cost.** About 15 bytes for each home in a report. They change only with the layout or after a boot.

**Rejected.** Distinct sets of disks and boots are smaller, but `--destroyed` and restarts ask about single homes. Waiting for the
leader's read of the state does not end while a drain keeps changing it.

**Test.** `DroppedHomeTest.CopiesOfOtherRunsToItsDisksLeaveAHomeCounted` and `HomeThatOnlyTheNewerReportListsIsACopy`.
