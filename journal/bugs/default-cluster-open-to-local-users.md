# Any local user could access a default cluster

**Finder.** A model's review of the documents, which stated it as a limit.

**Symptom.** After `cluster up` without `--tls`, any user of the host could read and write the volumes and the metadata.

**Cause.** Without TLS, NBD, RPC and etcd accepted every connection on loopback.

**Fix.** NBD and RPC listeners ask sock_diag(7) for the user of the peer's socket, so the quick start's `nbd://` URI
works unchanged. A closed socket has no inode and can be reported as root's, so it is refused. Outgoing connections
check the listener's user, because any user can bind the port of a dead process and would receive writes or the API
token. etcd cannot check users, so it gets TLS with a client certificate. `--allow-local-users` and existing directories
run as before.

**Rejected or failed.** Rejected without a trial: Unix sockets, which change the quick start's URI, and a proxy in front
of etcd, which leaves the members' outgoing connections unchecked.

**Cost.** One netlink query for each connection, and TLS to etcd. `cluster.json` has version 3. Clients of other users
need `--tls` or `--allow-local-users`. An existing cluster cannot be closed in place, because etcd stores its peer URLs.
Scripts that call the etcd of `cluster up` need `SPINDOWN_ALLOW_LOCAL_USERS=1`, and `test_etcd_quota.py` passes the
option.

**Test.** `tests/cluster/test_local_users.py`. It replaces an expected failure whose client ran as the cluster's owner,
which the quick start requires to work.
