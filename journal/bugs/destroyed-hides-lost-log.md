# `--destroyed` did not report the loss of the last log copy

**Finder.** A model tester.

**Symptom.** With one logger erased, `status` recommended `--destroyed` for the other, and that said that the volume has
lost a copy. The write was lost.

**Cause.** `FindLosses` counted a member whose log was reset.

**Fix.** Such a member is no remaining copy, unless it was verified since or a serving manager is about to verify it. If
the partner has lost records, `status` says that the awaited node may hold the last copy, and does not recommend the
command.

**Cost.** None known.

**Test.** `VerifiedCopyTest.DestructionBesideAnErasedLogReportsLostData` and
`LogLossTest.DestructionOfTheLastLogIsNotRecommended`.
