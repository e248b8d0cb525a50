# A reconnecting client grew the gateway without bound

**Finder.** A model tester.

**Symptom.** Each closed connection with slow writes left 64 MiB behind.

**Cause.** The buffer lease ended with the connection, but the data of a write lived until its conflicts and the
attachment were resolved.

**Fix.** Closing a connection frees the data of its unsent writes. They stay in `UnresolvedWrites`, because later
requests wait only for them. A sent write keeps its lease until it is resolved.

**Cost.** A dropped write keeps its uncharged coroutine frame until the earlier overlapping write is resolved.

**Test.** `NbdServerTest.UnsentWriteOfAClosedConnectionReleasesItsDataButKeepsTheOrder` and
`SentWriteOfAClosedConnectionHoldsItsMemoryUntilItIsResolved`.
