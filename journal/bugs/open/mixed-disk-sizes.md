# One run size does not suit disks of very different sizes

**Finder.** A model tester, on real processes of `92582e7`.

**Symptom.** With 16 TB and 1 GiB disks, runs exceed the small disks, so a volume stayed at one copy despite their free space. `status` warned
of that beforehand. With 900 GB and 1 GiB disks, `status` said that 1.2 TB fit, but the limit of 8,192 runs refused more than 608 GB.

**Cause.** The first is a regression of the [longer runs](../home-list-overflow.md) that let large disks fill. The second is older: the
estimate ignores the count of runs.

**Fix.** Open. The longer runs were kept, because without them a factor of 1,000 already made most of the capacity unusable. Runs would need
a size for each pair of disks.

**Test.** `PlacementTest.RunFitsTheSmallestDisk` is expected to fail. The estimate has no test.
