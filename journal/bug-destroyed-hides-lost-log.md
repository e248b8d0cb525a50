# `--destroyed` does not report the loss of the last log copy

**Finder.** A model tester.

**Symptom.** With one logger erased, `--destroyed` for the other said that the volume has lost a copy. The write was
lost.

**Cause.** `FindLosses` counts a member whose log was reset.

**Fix.** Open. Comparing `log_reset_boot_ids` was drafted, but not verified.

**Test.** None yet.
