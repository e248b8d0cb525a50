# A replacement home that failed pinned the logs

**Finder.** A model, in the design of replacement homes.

**Symptom.** After the failures of a home and then of its replacement, writes failed with `ENOSPC` once the logs were full,
until the run was copied.

**Cause.** No second bypass existed. The bypassed home and the failed replacement are together the second copy of the
truncated writes.

**Fix.** The failed replacement is bypassed too, and stays listed. The bypassed homes and the last replacement count as one
copy. A read or a copy without another source takes each range from the latest of them that has it.

**Rejected.** Dropping the failed replacement would leave those writes with one copy. A catch-up into a replacement could
make a valid unit unwritten if it tore.

**Cost.** Feature level 5. The homes of a chain do not catch up when they return, so the run is copied in full.

**Test.** `ReplacementTest.ReadsUseEachHomeOfAChain*`, `IncompleteHomeTest.ChainOfBypassedHomes*` and
`test_writes_continue_after_the_failure_of_a_replacement`.
