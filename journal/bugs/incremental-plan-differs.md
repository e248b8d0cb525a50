# The policy's copy lacked homes that awaited their verification

**Finder.** The fault simulation, in 8 of 70,000 new seeds at `618792e`: 120011142, 123002284, 123002564, 123011066, 124004062, 124007667, 124019374 and 124029689.

**Symptom.** A plan and its reference differed for one node, or in the roles. Under a hard cap, no exchange was planned for a server whose homes awaited their
verification after an unplanned boot, so those runs kept one copy for longer.

**Cause.** Not the totals, as I had guessed: all these plans were full ones, under a cap, so a cluster of any size was affected. The policy's copy of a volume omits
homes that are placed, complete and verified, and `HasOnlyPlacedHomes` took a home without a stored watermark for verified. The leader's watermarks lag, and
`FindUnverifiedNodes` lets the manager's report override them, but it found no home to look up. The reference has all homes.

**Fix.** The copy keeps the homes while the report lists an unverified disk. That changes no execution before the difference, and all eight seeds pass.

**Cost.** One comparison for each home disk of a copied report.

**Test.** `PlannerTest.PolicySeesTheHomesOfAVolumeThatReportsAnUnverifiedDisk`.
