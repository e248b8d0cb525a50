# Block status requests held memory outside every limit

**Finder.** A model tester.

**Symptom.** Each connection that read no replies held 160 MiB.

**Cause.** `BLOCK_STATUS` took no lease, and kept its whole range vector while it waited for the client.

**Fix.** The request reserves one reply chunk and, on a snapshot, the size of its map. The vector is freed before the
wait.

**Cost.** Fewer large block status requests run concurrently. The reservation assumes snapshot units of 64 KiB.

**Test.** `NbdServerTest.UnreadBlockStatusRepliesCountAgainstTheSharedBuffer`.
