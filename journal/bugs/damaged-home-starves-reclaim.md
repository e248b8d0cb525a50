# Reads of a damaged home stopped its reclaim and its scan

**Finder.** A model tester, on real processes of `9bf788d`.

**Symptom.** One home had 8,192 damaged units, which a client read at 23 reads/s. The logs filled, another volume's
writes waited, and a write failed with `ENOSPC`.

**Cause.** `Reclaimer::UpdateHome` ran a pass or a scan step only when no reported range awaited repair. Reads kept
going to the damaged home, and reported ranges faster than they were repaired.

**Fix.** Each update repairs the oldest reported ranges for up to 2 s, and then runs a due pass and a scan step, also if
an earlier step has failed. Reads prefer an undamaged spinning home.

**Cost.** The intact home takes the run's reads until the scan ends.

**Test.** Both tests of `DamagedHomeReadTest` failed before the fix. The tester's script passes.
