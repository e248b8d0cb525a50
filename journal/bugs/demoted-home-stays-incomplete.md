# A demoted home stayed incomplete on its disk

**Finder.** Fault seed 150047060, at `78ce5ef`. No release had the bug.

**Symptom.** A read failed with "every copy is destroyed", although an undamaged server had the data. That is a loss within the fault model.

**Cause.** A demotion stores that an absent home holds its whole run, and the releases follow in a later commit. The manager failed between the two. When the home returned, an ordinary reclaim pass
wrote it as a partial home, which marks it incomplete on its disk. `Run::CompletePass` then found that it held the whole run, and made it readable, but only a pass with a copy told the disk.
The next read got `kStaleHome`, so the manager took the home for rolled back. The other home had been erased.

**Fix.** Every pass that leaves a home with its whole run completes it on the disk.

**Test.** `DemotedHomeThatHasReleasedNothingIsCompletedOnItsDisk` fails without the fix. A first version passed without it, because the repair reached the home before the reclaim did.
