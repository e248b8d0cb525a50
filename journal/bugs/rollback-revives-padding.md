# A rollback of a replacement turned filled sectors into zeros

**Finder.** A model tester, on real processes of `679e0ca`. The [absent sectors](bad-sector-blocks-repair.md) had caused it.

**Symptom.** With bad sectors on one machine and a rollback on another, a read returned zeros without an error, although an
intact copy had existed throughout.

**Cause.** The copy filled the absent sectors, and the manager stored them as valid without a higher watermark. After a
rollback the disk had the same watermark, and listed the unit with its padding as written.

**Fix.** Sectors stay absent until the home is complete, or has a watermark that it cannot have had before they were filled.

**Rejected.** Any watermark above the stored one: after a failover, the disk can be ahead of that.

**Cost.** On a volume without writes, each attempt of the copy fills those sectors again, and needs their source.

**Another instance.** The tester suspected that a restore without the manager's journal forgets absent or lost sectors whose padding is
on the disk. Those commits now wait for a second journal. `DamagedSourceTest.UnitIsPaddedOnly*` shows it for absent sectors; it was not
reproduced on real processes. Lost sectors that another commit has just stored are padded without that wait.

**Test.** `IncompleteHomeTest.RollbackOfAReplacementDoesNotMakeFilledSectorsZeros`. The tester's script waited for the
sectors to become valid, which is the bug; a second model replaced that by a wait for the filled data, with which it fails at `679e0ca` and passes now.
