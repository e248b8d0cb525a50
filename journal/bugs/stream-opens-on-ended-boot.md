# A stream opened on a boot that had ended

- **Found by:** The fault simulation.
- **Symptom:** After a drain, an erasure and an undrain, both logs counted as lost.
- **Cause:** The manager took the boot ID from the node record without contacting the node.
- **Fix:** Both members must answer in that boot. Pairs are confirmed in parallel, and a silent pair delays a confirmed
  one by at most 50 ms.
- **Cost:** Two round trips for each opening; 2 s if the only pair is silent.
- **Tests:** `UnverifiedCopyTest.NoStreamOpensOnAnEndedBoot`.
