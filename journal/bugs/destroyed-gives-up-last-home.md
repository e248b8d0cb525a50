# --destroyed gave up the only intact copy

- **Found by:** A model tester, on real processes.
- **Symptom:** The command succeeded for a healthy server, and counted a damaged or erased partner as working.
- **Cause:** It tested only `is_readable` and the partner's failure.
- **Fix:** It uses `IsVerifiedCopy`, as `status` does, after its last wait. It ignores unfinished unlisted homes, reads
  the BMC of a server without a reading, and fails if the node boots during the commit.
- **Cost:** It is refused for a working server while the partner awaits verification.
- **Tests:** `VerifiedCopyTest.DamagedPartnerPermitsNoDestructionOfAServerThatIsOff`, `BootingPartnerPermitsNoDestruction`,
  `DestructionFailsIfTheNodeRegistersMeanwhile` and `UnlistedDataTest.UnfinishedHomeIsNoOtherCopy`.
