# A new leader forgets a powered host with a silent BMC

**Finder.** A model tester.

**Symptom.** After a leader change, 5 hosts were on under a hard cap of 4, and `status` showed 4.

**Cause.** `is_shutdown_pending` exists only in memory.

**Fix.** Open. Storing it was drafted, but not completed.

**Test.** None yet.
