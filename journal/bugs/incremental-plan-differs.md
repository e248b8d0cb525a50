# An incremental plan differs from the full one

**Finder.** The fault simulation, seed 120011142: 1 of about 25,000 new seeds.

**Symptom.** Seven seconds after the start, the incremental plan and its reference differ for one node. Plans decide energy and speed, not safety, and
a full plan follows within 30 s. Only clusters of over 1,024 volumes plan incrementally; the simulation lowers that threshold.

**Cause.** Not established. Probably a sum over the volumes misses a change of one of its inputs.

**Fix.** Open; none was tried.

**Test.** `test_seed_of_a_known_issue_passes` is expected to fail.
