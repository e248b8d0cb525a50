# A shed hung while both homes of a volume were in maintenance

**Finder.** A model tester, in the fix of `maintenance-clears-both-homes`.

**Symptom.** A server drained, but still had power after 135 s.

**Cause.** The policy relied on a partner in maintenance, which the power-off check no longer accepted.

**Fix.** A draining node that is itself in maintenance accepts such a partner.

**Cost.** None.

**Test.** `PowerOffTest.PartnerInMaintenancePermitsOnlyThePowerOffOfANodeInMaintenance`.
