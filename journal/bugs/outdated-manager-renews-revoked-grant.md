# An outdated record of the manager renewed the lease of a revoked client

**Finder.** A model tester, on real processes of `679e0ca`.

**Symptom.** A revoked TLS client read and wrote for a whole etcd outage, if another handshake had read a later record than
the manager had.

**Cause.** The gateway kept only the revision of the newest record, and took every older answer of the manager for a grant.

**Fix.** It keeps that record's grants too, and decides by the newer of the two.

**Cost.** One list of names for each volume that a TLS client has opened.

**Test.** `ExportDirectoryTest.RecordThatAnotherHandshakeHasReadRevokesDuringAnOutage`.
