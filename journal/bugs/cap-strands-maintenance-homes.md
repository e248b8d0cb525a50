# A cap powered off both homes in maintenance

**Finder.** A model tester.

**Symptom.** After `power restore` the volume had no copy, and reads hung.

**Cause.** The plan shed a node in maintenance as if it could boot it again.

**Fix.** No cap takes a node in maintenance that holds the last usable home of a run, and `node list` does not clear it
for a stop, even if the volume sleeps. A node in maintenance also does not count as one of the two log hosts.

**Cost.** A cap can fail, and then names `node end-maintenance`.

**Test.** `CapSelectionTest.LastUsableHomeInMaintenanceStaysPowered` and
`test_cap_keeps_one_of_two_homes_in_maintenance`.

**Second instance** (`maintenance-clears-last-usable-home`, found by a model tester). Under a cap, `node list` reported
that a home of a sleeping volume could be stopped, although its partner had failed. `CheckNoDuties` now requires an
intact home on a node that can boot. The test is `test_maintenance_keeps_a_home_whose_partner_has_failed`.
