# A replacement home that fails pins the logs

**Finder.** A model, in the design of replacement homes.

**Symptom.** After the failures of a home and then of its replacement, writes fail with `ENOSPC` once the logs are full,
until the run is copied. With logs of 8 MiB, a write of 1 MiB once got no reply instead.

**Cause.** No second bypass exists. The bypassed home and the failed replacement are together the second copy of the
truncated writes.

**Fix.** Open. The copy to the successor now starts as soon as writes are delayed, and no longer after the repair delay.

**Rejected or failed.** Dropping the failed replacement would leave those writes with one copy. A chain of replacements
needs a catch-up from several homes, which was not built.

**Cost.** That copy can be unnecessary, if the nodes return.

**Test.** `test_writes_continue_after_the_failure_of_a_replacement` is expected to fail.
`OverloadTest.SuccessorOfAFailedReplacementIsFilledOnceWritesWait` covers the early copy.
