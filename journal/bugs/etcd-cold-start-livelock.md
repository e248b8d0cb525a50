# Waiting daemons kept etcd from completing a cold start

**Finder.** A model tester, on real processes.

**Symptom.** With TLS and 100 to 600 waiting nodes, no member completed its verification in 90 s. The listen backlog
stayed at 4,096. The host was overloaded.

**Cause.** `Accept` did not suspend while the backlog had an entry, and each connection's first handshake step ran at
once. No handshake completed, so each retry added a connection, and the verification on the same thread never ran.

**Fix.** Every listener returns to the event loop before each accept. The tester's script with 600 nodes failed before,
and passed in one run afterwards, in which etcd served after 10 s.

**Rejected or failed.** A limit on each client's pending connections was rejected: attempts that a partition has stalled
would delay the first request after it.

**Cost.** One poll for each accepted connection.

**Test.** `TcpStreamTest.BacklogDoesNotStarveAnAcceptedConnection`.
