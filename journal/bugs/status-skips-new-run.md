# `status` skipped a run that the leader's `VolumeRecord` lacked

**Finder.** The fault simulation: seed 104045911 at `7488553`. Not run on real processes.

**Symptom.** One copy, although both homes of a new and still empty run were on failed nodes.

**Cause.** `status` counted the homes of each run of the cached `VolumeRecord`. After an outage of etcd, that record was older than the
cached `VolumeState`.

**Fix.** It counts the runs of the `VolumeState`. With that, the trace first differs at the violation, and passes.

**Cost.** None.

**Test.** `VerifiedCopyTest.RunThatTheCachedRecordLacksCounts`, which failed without the fix.
