# A read of intact data waited for a failed node because of its read-ahead

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** One home's node was down, and the other home had a bad sector. A read of the intact unit before it waited
for `manager.request_timeout_seconds`.

**Cause.** `ReadPath::ServeMiss` checked only the first plan of a cache fill for other sources. After the checksum
failure the whole fill waited for the failed node, and so did every read that overlapped it.

**Fix.** A cache fill, like a prefetch, fails instead of waiting for a node. Each client read then reads its own range,
and waits only if that range needs the node.

**Cost.** A read that waits for a node, also for its boot, is not cached and has no read-ahead.

**Test.** `ReadPathTest.ReadDoesNotWaitForTheCopyOfADamagedUnitInItsReadAhead` measured 600 s before the fix. The
tester's script passes.
