# A report that did not describe the cached homes made `status` count an erased one

**Finder.** The fault simulation: seeds 103133150, 104018966 and 103119839 at `679e0ca`. Not run on real processes.

**Symptom.** One copy too many, for a home on an erased machine. In 104018966 `status` showed all copies.

**Cause.** The leader combines its cached `VolumeState` with the verified boot of each disk in the last report. In the first two seeds,
a new manager reported before it had loaded the volume. That report named no disk, and the cached watermark was an outdated 0, which
needs no verification. In the third, the report described the successor of the erased home on the same disk, before the leader had
read the new `VolumeState`.

**Fix.** While a report does not describe the cached state, a home must also be verified according to the previous reports. With that,
each trace first differs at the violation, and passes.

**Rejected.** Ignoring a cached watermark of 0 would show no copy of an unwritten volume in each failover.

**Cost.** A verified home can count one read of etcd later.

**Test.** `VerifiedCopyTest.UnloadedReportVerifiesNoHome` and `ReportOfANewerLayoutVerifiesNoCachedHome`. Both failed without the fix.
