# A partial write to a damaged unit pinned the logs if its batch spanned over 48 MiB

**Finder.** A model tester, on real processes of `679e0ca`.

**Symptom.** With one node down and one bad sector, a small write to that unit and another one 100 MiB away ended in `ENOSPC`.

**Cause.** The search for the damaged units covered the span of the batch, and the disk refused a request of that length.

**Fix.** It searches each range of the batch. The other searches cover one batch, one read or 4 MiB.

**Cost.** One request for each range of a batch whose read has failed.

**Test.** `DamagedSourceTest.PartialWriteToTheDamagedUnitIsReclaimedWithADistantWrite`.
