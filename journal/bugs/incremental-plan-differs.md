# An incremental plan differs from the full one

**Finder.** The fault simulation, in 8 of 70,000 new seeds: 120011142, 123002284, 123002564, 123011066, 124004062, 124007667, 124019374 and 124029689.

**Symptom.** Within the first minute, the incremental plan and its reference differ for one node, or in the roles. Plans decide energy and speed, not safety, and
a full plan follows within 30 s. Only clusters of over 1,024 volumes plan incrementally; the simulation lowers that threshold.

**Cause.** Not established. Probably a sum over the volumes misses a change of one of its inputs.

**Fix.** Open; none was tried.

**Test.** `test_seed_of_a_known_issue_passes` is expected to fail.
