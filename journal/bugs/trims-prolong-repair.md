# Trims prolong a repair

**Finder.** A model tester, on real processes.

**Symptom.** After an `fstrim` of 512 GiB of unwritten space during an outage, the repair of 16 MiB took 2,781 s.

**Cause.** A replacement got trims as written zeros beyond 2,048 zeroed ranges, and wherever they covered no extent.

**Fix.** If a window of 256 MiB lacks less data than it would get zeros, the pass copies that data and records the whole
window as zeroed; adjacent windows merge. Zeroed ranges are now stored only with the pass's watermark, which proves that
the disk has that data. A replacement discards no range that is unwritten.

**Rejected or failed.** Omitting the zeros where a readable home has no data is unsafe: that home may have applied the
trim, while a bypassed one has the old data. With the discards, the script's repair still took 381 s.

**Cost.** A `VolumeState` can have 4,096 zeroed ranges instead of 2,048. Beyond that, or if the other home cannot be
read, zeros are still written.

**Test.** `OverloadTest.ReplacementGetsNoZerosForTrimsOfUnwrittenSpace`. The tester's script passes. With ten times the
volume and its trims, and a repair delay of an hour to send them, the repair takes 143 s.
