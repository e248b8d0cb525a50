# Superseded trims made a recovery quadratic, and failovers endless

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** After 150 long trims, a snapshot and 400,000 small writes into the trimmed range, each new manager blocked
its event loop for seconds and was replaced.

**Cause.** The recovery merged the newest records first, so each trim visited the map entries of all later writes. A
time slice counted records, not entries.

**Fix.** The trims are merged first, in version order, so that a trim erases the entries that it visits. A write visits
at most one entry for each of its sectors, and counts as one more record of the time slice for each 8 KiB. Writes keep
their order, because it selects the intact copy of a relocated record.

**Cost.** A recovery sorts its trims in a B-tree, in time slices. A recovery that has started reclaim because of full
logs merges its remaining records without yielding. Those are newer than a record that it must log again, and so than the
last stored `VolumeState`, which a manager commits within a minute of a write while etcd is available.

**Test.** `RecoveryTest.CostOfATrimIsIndependentOfTheWritesThatSupersedeIt` compares the CPU times of two recoveries.
Their ratio was 80 before the fix, and the limit is 12. The tester's script passes.
