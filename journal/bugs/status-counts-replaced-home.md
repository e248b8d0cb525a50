# `status` counted an erased home on the disk of its replacement

**Finder.** The fault simulation: seed 1657, in a development build shortly before `b93ab5d`.

**Symptom.** One home was erased and another was on a failed node. `status` showed two copies until the leader had read
the new `VolumeState`.

**Cause.** The report described the erased home's disk as the target of a repair, and the leader took that entry as a
verification of the home in its older state.

**Fix.** While the report is newer than the leader's state, a home on a disk with bytes left to copy does not count.

**Cost.** A migration can show one copy less during that read.

**Test.** `DroppedHomeTest.HomeOnADiskThatANewerReportRebuildsIsNoCopy`.
