# A serviced server counted as a copy before it booted

**Finder.** A model tester.

**Symptom.** A disk was exchanged while its server was off. After `node end-maintenance`, `status` showed two copies,
although one existed.

**Cause.** Only the maintenance flag excluded the server.

**Fix.** The end of the maintenance marks the next boot of such a server as unplanned. The policy then boots it, and its
homes count once they are verified. The registration of a moved node ignores that mark when it tests for an outdated
directory.

**Cost.** One boot.

**Test.** `tests/faults/test_serviced_server.py`, `VerifiedCopyTest.ServicedServerThatIsOffCountsOnlyOnceItIsVerified`
and `NodeTest.IntactDirectoryMovesAfterAMaintenance`.
