# An interrupted accept-loss abandoned a later loss

- **Found by:** A model tester, on real processes.
- **Symptom:** Loggers that started on empty directories after the command had been interrupted were abandoned, and
  reads were stale.
- **Cause:** The leader's operation outlives its client, and abandoned whatever was reported while it waited.
- **Fix:** `LossConsent` copies the node records at the request, and refuses a loss on a node that has since booted or
  been declared destroyed.
- **Cost:** A command that precedes the boot of an affected node must be repeated. The operation still outlives its
  client, and cannot date damage within one boot.
- **Tests:** `VerifiedCopyTest.AcceptLossRefusesALossOfALaterBoot`.
