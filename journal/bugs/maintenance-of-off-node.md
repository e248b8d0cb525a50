# Maintenance of a server that was off filled the logs

- **Found by:** A model tester, on real processes.
- **Symptom:** Writes failed with `ENOSPC`, and `status` showed two copies.
- **Cause:** The server was neither booted nor treated as failed, so its homes got no replacement.
- **Fix:** `NodeEntry::IsAbsent` includes it, for `status`, repairs and views. `may_return` prevents a full rebuild.
- **Cost:** Its volumes show as degraded.
- **Tests:** `VerifiedCopyTest.ServerThatIsOffInMaintenanceIsLostButMayReturn`.
