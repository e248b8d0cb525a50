# `--destroyed` relied on a state that its commit did not compare

**Finder.** A model's design review.

**Symptom.** If a partner home was lost between the check and the commit, the command gave up the last working copy, or
overstated the remaining ones.

**Cause.** The commit compared only the `NodeRecord`.

**Fix.** For a unit that still works, the commit compares the `VolumeState` of each affected volume, and a conflict
repeats the check. The output is counted again after the commit.

**Cost.** A transaction holds 120 such comparisons; the volumes with the fewest other copies come first, and the others
are only counted again. After 20 conflicts the command fails.

**Test.** `VerifiedCopyTest.DestructionOfAWorkingServerComparesTheStateOfItsPartner` and
`DestructionOfAFailedServerCountsTheCopiesAtItsCommit`.
