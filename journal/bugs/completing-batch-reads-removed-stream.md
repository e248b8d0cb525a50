# The last batch of a repair named a removed stream

**Finder.** Fault seed 2653, at `631fa9f`.

**Symptom.** A node aborted. Nothing was written or lost.

**Cause.** A pass that completes a home waited for the batch in flight after it had collected the redirect entries of its last one. Their records were relocated meanwhile, and the old stream was removed.

**Fix.** After that wait, the batch looks its ranges up again.

**Test.** Seed 2653 of that build. There is no unit test.
