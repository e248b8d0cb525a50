# Lost sectors read as zeros after a failover

**Finder.** A model, by reading the code, and a model tester, on real processes of `9e2bd77`.

**Symptom.** A unit had no intact home, and a client had written a part of it. After a manager failover during the repair, the
other sectors read as zeros instead of failing with `EIO`.

**Cause.** The manager marked those sectors as lost in memory, and wrote the rest to a replacement, whose disk padded the unit
with zeros. The next manager did not know the loss, and skipped the unit as valid.

**Fix.** `HomeWriter` commits the loss before it writes such a unit to a replacement.

**Cost.** That write waits for etcd.

**Test.** `IncompleteHomeTest.LostSectorsOfAPartlyWrittenUnitDoNotBecomeZerosInAFailover` failed before the fix.
