# A reconnecting client grew the gateway without bound

**Finder.** A model tester.

**Symptom.** Each closed connection with slow writes left 64 MiB behind.

**Cause.** The buffer lease ended with the connection, but the data of a write lived until its conflicts and the
attachment were resolved.

**Fix.** Closing a connection frees the data of its unsent writes. A sent write keeps its lease until it is resolved.

**Cost.** This fix was incomplete; see dropped-writes-grow-gateway.md.

**Test.** `NbdServerTest.UnsentWriteOfAClosedConnectionReleasesItsDataButKeepsTheOrder` and
`SentWriteOfAClosedConnectionHoldsItsMemoryUntilItIsResolved`. The tester's script passes with 400 reconnections.
