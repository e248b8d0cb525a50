# Small writes of closed connections grew the gateway

**Finder.** A model tester, after the fix of `gateway-memory-grows`.

**Symptom.** While writes waited, each reconnection with 1,000 small writes added 0.85 MiB, outside
`gateway.buffer_size`.

**Cause.** A dropped write kept its coroutine until its own conflicts resolved, because later requests wait only for it.
A closed connection also kept resending its attachment.

**Fix.** 50 ms after a close, the conflicts of the volume's waiting requests are recomputed without the dropped writes,
which then end. The attachment is cancelled.

**Cost.** That recomputation is linear in the volume's waiting requests.

**Test.** `test_small_writes_of_closed_connections_do_not_grow_the_gateway`,
`VolumeClientTest.DroppedWriteEndsBeforeItsConflict` and
`UnresolvedWritesTest.RemovalOfDroppedWritesKeepsTheOrderOfTheOthers`.
