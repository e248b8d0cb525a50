# One boot on empty files discarded the last copy of a run

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** A bypassed home and its replacement were the last copy of a run. One of their nodes started once without its
files, and then on them again. All reclaimed data of the run was lost, without `accept-loss`.

**Cause.** The manager gave up an outdated incomplete home at once if its run had no readable home.

**Fix.** That of `erased-incomplete-home-blocks-repair`: it needs a verified home or `accept-loss`.

**Test.** `IncompleteHomeTest.BypassedHomeCatchesUpOnceItsFilesReturn` failed before the fix.
