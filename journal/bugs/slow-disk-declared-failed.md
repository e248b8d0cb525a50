# Slow working disks were failed for good

**Finder.** A model tester, and the simulation.

**Symptom.** Disks with a profile of 1 MiB/s failed, including those with the last copy. A disk that was slow for a time
stayed failed until its node restarted.

**Cause.** The limit of 500 ms included the transfer, and this failure had no probe.

**Fix.** The transfer at the profile's rate does not count. The disk returns after a probe that is fast.

**Cost.** A disk that keeps adding 500 ms to each access stays failed, as documented, even with the last copy.

**Test.** `DiskTest.SlowDiskReturnsOnlyOnceItIsFastAgain` and `LongTransfersAtTheRateOfTheProfileDoNotFailTheDisk`.
