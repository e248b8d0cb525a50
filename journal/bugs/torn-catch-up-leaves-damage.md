# A torn catch-up could leave damage in a home that counted as intact

**Finder.** A model tester, by reading the code.

**Symptom.** A home counted as a verified copy after its catch-up, although a unit failed its checksum. Reads of that unit
waited once the other home was down. No read returned wrong data.

**Cause.** A catch-up also rewrites the unchanged units that its replacement has copied. If a power cut tears one, and the
catch-up resumes from a replacement that lacks the unit, nothing writes it again.

**Fix.** If more than one replacement can serve the catch-up, the home is first stored as damaged, so a scan follows.

**Cost.** That scan, also if nothing tore.

**Test.** `ReplacementTest.CatchUpRepairsAUnitThatACatchUpFromAnotherReplacementHasTorn` failed before the fix. It corrupts
the unit directly, instead of cutting the power.
