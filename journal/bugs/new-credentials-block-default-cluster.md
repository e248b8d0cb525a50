# A private cluster lacked the upkeep of its certificate

**Finder.** A model tester, on real processes, in the fix of `default-cluster-open-to-local-users`.

**Symptom.** A default cluster did not start with a new credentials directory. Nothing reported the expiry of its etcd
certificate. After a renewal by root, its owner could not read that certificate.

**Cause.** Only the creation issued the certificate, the monitor ran only with `--tls`, and a replaced file belonged to
the writer.

**Fix.** Every `cluster up` issues a missing certificate, and the daemons monitor it. Root keeps the owner of a file
that it replaces in that user's directory.

**Rejected or failed.** Giving every new file its directory's owner was rejected: a metadata backup that root writes
there would leak.

**Cost.** None.

**Test.** The last three tests of `tests/cluster/test_local_users.py`.
