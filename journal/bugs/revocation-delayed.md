# An etcd outage prolonged the access of a revoked client

**Finder.** A model tester.

**Symptom.** After an outage of 8 s, writes were acknowledged for 66 s after `volume revoke`.

**Cause.** The gateway read the grant from etcd every 30 s, and waited another 30 s after a failure. A handshake checked
the grant only before it waited for the manager.

**Fix.** The check runs every 10 s, and again at the end of a handshake. If etcd does not answer, the gateway asks the
manager, and ignores a record that is older than one that it has read. `volume revoke` succeeds only once a serving
manager has the change. Its first version ignored the timeout of that wait, and so reported success while the client
could write indefinitely. Every request passes through that manager, so after a success a gateway either learns of the
revocation or serves nothing.

**Rejected or failed.** Closing every connection whose grant cannot be read would disconnect all TLS clients in each
etcd outage. Not tried.

**Cost.** Three times the etcd reads for TLS connections, and up to 20 s for `volume revoke`, which fails for a volume that
does not serve. A manager of `d4f34c0`
fails the new call, which is retried. If neither the gateway nor the manager has read etcd since the revocation, the
connection stays open until one does, and the command fails. That cannot be avoided: both see exactly what they see in a
plain etcd outage, during which open connections must work.

**Test.** `tests/nbd/test_revocation.py`; `ExportDirectoryTest.RevocationFailsAWaitingHandshake` and
`WithoutTheMetadataStoreOnlyANewerRecordOfTheManagerRevokes`.
