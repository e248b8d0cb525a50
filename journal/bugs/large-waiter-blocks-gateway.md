# One waiting large request blocked a whole gateway

**Finder.** A model tester, in the fix of `large-request-starves`.

**Symptom.** While slow writes held the buffer and a write of 32 MiB waited, an idle volume got no reply in 35 s.

**Cause.** The oldest request that did not fit blocked all later ones without a time bound.

**Fix.** It alternately blocks them for 5 s and lets volumes below their share pass for 5 s.

**Rejected or failed.** Reserving only the memory that is released after its arrival fails too: the releases of the
passing requests soon add up to all free memory.

**Cost.** Such volumes can still wait 5 s. The large request needs its memory to be released within 5 s, or the load to
fall.

**Test.** `BufferPoolTest.LargeRequestsWithoutMemoryDoNotBlockOtherVolumes`.
