# A revoked client wrote when a partition of its gateway ended

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** `volume revoke` succeeded while a gateway was cut off. After the partition, that gateway acknowledged
writes of the revoked client, 55 s after the revocation.

**Cause.** A failed check of the grant left the connection serving until the next check, 10 s later.

**Fix.** Each successful check renews a lease of 30 s. Without the lease, no request starts and no read returns data.
A manager confirms a grant only after a read barrier, because a replaced one can lack the revocation. Closing the
connection instead was rejected: a partition must cause no client error. A write that arrived within the lease can still take effect later.

**Cost.** After an outage of over 30 s, requests with TLS wait for the next check, a few seconds.

**Test.** `ExportDirectoryTest.LeaseExpiresOnlyWithoutBothTheMetadataStoreAndTheManager` and
`test_revoked_client_cannot_write_when_its_gateway_resumes`.
