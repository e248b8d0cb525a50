# A catch-up always selected a rolled-back replacement

- **Found by:** The fault simulation.
- **Symptom:** The catch-up failed forever, and `status` recommended `accept-loss`.
- **Cause:** Nothing recorded that a replacement was outdated.
- **Fix:** The manager records that for the boot, and prefers another replacement. A checksum failure still does not
  select another one.
- **Cost:** None known.
- **Tests:** `ReplacementTest.CatchUpSkipsAnOutdatedReplacement`.
