# An etcd outage prolonged the access of a revoked client

**Finder.** A model tester.

**Symptom.** After an outage of 8 s, writes were acknowledged for 66 s after `volume revoke`.

**Cause.** The gateway read the grant from etcd every 30 s, and waited another 30 s after a failure. A handshake checked
the grant only before it waited for the manager.

**Fix.** The check runs every 10 s, and again at the end of a handshake. If etcd does not answer, the gateway asks the
manager, and ignores a record that is older than one that it has read. `volume revoke` waits until the manager has the
change.

**Rejected or failed.** Closing every connection whose grant cannot be read would disconnect all TLS clients in each
etcd outage. Not tried.

**Cost.** Three times the etcd reads for TLS connections, and up to 5 s for `volume revoke`. A manager of `d4f34c0`
fails the new call, which is retried. If neither the gateway nor the manager has read etcd since the revocation, the
connection stays open until one does.

**Test.** `tests/nbd/test_revocation.py`; `ExportDirectoryTest.RevocationFailsAWaitingHandshake` and
`WithoutTheMetadataStoreOnlyANewerRecordOfTheManagerRevokes`.
