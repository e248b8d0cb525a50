# A serviced server counts as a copy before it boots

**Finder.** A model tester.

**Symptom.** A disk was exchanged while its server was off. After `node end-maintenance`, `status` showed two copies,
although one existed.

**Cause.** Only the maintenance flag excluded the server.

**Fix.** Open. Setting `unplanned_boot_id` when the maintenance of such a server ends was drafted, but not verified.

**Test.** None yet.
