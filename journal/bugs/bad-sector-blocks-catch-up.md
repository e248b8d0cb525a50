# One bad sector in a replacement blocks the catch-up of a bypassed home

**Finder.** A model tester, on real processes of `679e0ca`.

**Symptom.** A bypassed home returns while the other home's node is down, and its replacement has a bad sector. Every read of the
run waited, and writes fail with `ENOSPC` once the logs are full. No data is lost, and both end when that node returns.

**Cause.** The catch-up needs every valid unit of the replacement, and reads used a bypassed home only in a chain.

**Fix, for reads.** Any available bypassed home and its replacement supply the ranges of an unavailable source. Only reads of
the damaged unit wait (`DamagedTargetTest.OnlyReadsOfTheDamagedUnitWait`).

**Fix, for writes.** [Homes hold extents](../homes-hold-extents.md): the returned home regains every sector but the damaged ones, takes reclaim, and is a
source for the next home. `DamagedTargetTest.ReturnedHomeRegainsTheOtherUnitsAndPinsNoRecord` writes four times the logs' capacity in that state.
