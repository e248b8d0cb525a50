# A home behind a lasting broken link was never rebuilt

**Finder.** The project's documents, as a limit.

**Symptom.** Its records filled the logs, and writes failed with `ENOSPC`.

**Cause.** Only a node that the leader could not hear counted as lost.

**Fix.** After a minute, the suspected end of a broken link counts as lost once it pins half of the logs or of a
backlog. It stays so until the link works.

**Cost.** A long partition causes copies, also within `controller.rack_repair_delay_seconds`.

**Test.** `LastingPartitionTest.HomesBehindABrokenLinkAreRebuiltBeforeWritesFail`, in virtual time.
