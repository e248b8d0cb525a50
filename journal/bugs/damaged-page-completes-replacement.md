# A replacement with a damaged table page counted as a complete copy

**Finder.** A model tester, by reading the code.

**Symptom.** The readable home had a bad sector whose unit only the bypassed home had. A table page of the replacement was
damaged. The bypassed home was then removed, and the unit was lost.

**Cause.** Every unit of a damaged page is listed as written, so the copy skipped those units and completed. The manager refused
the disk's damage report until then, so the home was verified for long enough to replace the bypassed one.

**Fix.** The disk refuses to complete a replacement until it has reported its damage. The manager accepts the report for an
incomplete home, which then counts as a copy only after its scan.

**Cost.** The completion can wait 15 s for the report, and for the upgrade of a manager of an earlier release.

**Test.** `IncompleteHomeTest.ReplacementWithADamagedTablePageIsNoVerifiedCopy` failed before the fix.
