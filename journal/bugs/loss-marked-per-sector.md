# Beside client writes, a repair marked lost data one sector at a time

**Finder.** A model tester, on real processes of `9bf788d`.

**Symptom.** One home had 2 MiB of latent damage, and the other was destroyed. The lost range grew by about one sector a
second, no log space was freed meanwhile, and writes failed with `ENOSPC`.

**Cause.** Once a replacement had writes that the logs no longer held, `HomeWriter::ExtendLostRange` did not extend a
lost sector, because the replacement might have the following ones.

**Fix.** A replacement's writer extends the sector within the range of its batch, whose unlogged parts that replacement
lacks. Every readable home must still report all of it as damaged.

**Cost.** None known. A catch-up still marks single sectors; that needs the same sectors damaged in its replacement and
in every readable home.

**Test.** `DamagedSourceTest.ReplacementWithTruncatedWritesMarksAdjacentSectorsAsLostAtOnce` failed before the fix. It
also checks that a unit survives which only the replacement has. The tester's script passes.
