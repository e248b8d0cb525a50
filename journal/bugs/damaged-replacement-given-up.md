# Small writes to a damaged replacement discarded the last copy

**Finder.** A model tester, on real processes of `679e0ca`.

**Symptom.** One home was bypassed and the other destroyed. After partial writes to about 1,600 damaged units of the replacement,
its intact ranges failed with `EIO` for good, without `volume accept-loss`.

**Cause.** The disk refused more partly valid units. The manager then gave the replacement up if the run had a verified home,
or no readable home at all.

**Fix.** It requires a verified home.

**Cost.** The writes stay in the logs until the bypassed home has returned, or the damaged disk is replaced with `--destroyed`.

**Test.** `DamagedSourceTest.WritesToDamagedUnitsDoNotDiscardTheLastCopy`.
