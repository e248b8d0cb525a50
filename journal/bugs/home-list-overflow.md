# Creations and resizes succeeded beyond the capacity of a disk's home list

**Finder.** A model tester, on real processes.

**Symptom.** With 1 GiB disks and `disk.extent_size=64K`, 1,200 creations or 1,300 resizes succeeded. Writes then failed
with `ENOSPC` on a cluster that was 15% full.

**Cause.** `HomeDisk` enforces `GetHomeListCapacity`, but placement counted only bytes. The records of the surplus homes
filled the logs.

**Fix.** A disk with `GetMaxHomeCount` homes has no free space for placements, moves, snapshot stores or `status`. The
refusal names that cause.

**Cost.** The count allows for two fragments for each home, so a disk takes 14% fewer homes than it could list. A disk
that already has too many needs deletions.

**Regression.** One 1 GiB disk among 900 GB disks shortened every run, so creations were refused at 40% of the capacity, and the script
`large_cut_exceeds_etcd_request` failed in its setup. Runs are now long enough for the largest disk to fill
(`PlacementTest.TinyDiskDoesNotExhaustTheHomeListsOfTheOthers`). Nothing changes unless the disks differ by a factor of 10 or more.

**Test.** `test_every_accepted_resize_is_writable` and `PlacementTest.VolumeIsRefusedOnceTheHomeListsAreFull`.
