# Small writes of closed connections grow the gateway

**Finder.** A model tester, after the fix of `gateway-memory-grows`.

**Symptom.** While writes wait, each reconnection with 1,000 small writes adds 0.85 MiB, outside `gateway.buffer_size`.

**Cause.** A dropped write frees its data, but keeps its coroutine and its entry in `UnresolvedWrites` until its own
conflicts resolve, because later requests wait only for it.

**Fix.** Open; none was attempted. A dropped write must return its ranges and its waiters to its unresolved conflicts.

**Test.** `test_small_writes_of_closed_connections_do_not_grow_the_gateway` is expected to fail.
