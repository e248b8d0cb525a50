# A home on an unknown node aborted a deposed leader

- **Found by:** The fault simulation.
- **Symptom:** Its next plan threw in `GetDisk`.
- **Cause:** The leader loaded the unknown nodes of streams, but not those of homes.
- **Fix:** It loads both, and drops reported home disks of unknown nodes.
- **Cost:** None known.
- **Tests:** `VerifiedCopyTest.LeaderLoadsTheUnknownNodeOfAHome`.
