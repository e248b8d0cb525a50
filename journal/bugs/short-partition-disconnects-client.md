# A partition of 70 s disconnected an idle client

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** After the partition, the next request of libnbd failed with `ECONNRESET`.

**Cause.** Every socket had a keepalive timeout of 60 s, below the documented client timeout of 660 s.

**Fix.** The sockets of NBD clients have one of 12 minutes.

**Cost.** The connection of a dead host stays listed for 12 minutes, unless `volume fence` removes it.

**Test.** `test_idle_connection_survives_a_partition_of_70_seconds`.
