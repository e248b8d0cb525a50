# Any local user can access a default cluster

- **Found by:** A model's review of the documents. [Security](../docs/security.md) states it as a limit.
- **Symptom:** After `cluster up` without `--tls`, any user of the host can read and write the volumes and the metadata.
- **Cause:** Without TLS, NBD, RPC and etcd accept every connection on loopback. `cluster up --tls` avoids that.
- **Status:** Open; no fix attempted.
- **Test:** `test_default_cluster_refuses_an_nbd_client_without_credentials` is expected to fail. It covers only NBD. Its
  client runs as the cluster's owner, so a fix that checks the peer's user ID needs another test.
