# An old accept-loss gave up homes in a later outage

- **Found by:** A model tester, on real processes.
- **Symptom:** Intact homes that started once on empty directories were given up without a command.
- **Cause:** Managers obeyed the stored IDs forever, for streams even if the records had returned. Each recovery that
  found an abandoned stream also lost all snapshots again.
- **Fix:** A manager obeys an ID only if the record gains it after that manager has found the loss in the current boot.
  A new command removes old IDs and adds them again. A complete stream is recovered normally, and a loss is applied
  once. Stored boot IDs were not used, because this rule needs no new field and also disarms the IDs that `d4f34c0`
  stored.
- **Cost:** One more commit for a repeated command.
- **Tests:** `UnverifiedCopyTest.EarlierConsentDoesNotGiveUpHomes`, `LogLossTest.EarlierConsentMustBeRenewed`,
  `LogLossTest.AcceptedLossIsAppliedOnce`, `VerifiedCopyTest.RepeatedAcceptLossRenewsTheConsent`.
