# A large request got no buffer beside many busy volumes

**Finder.** A model tester.

**Symptom.** Beside 320 busy volumes, a write of 2 MiB was unanswered after 60 s.

**Cause.** The buffer pool had no queue, so small requests took each released byte. The shares of over 256 volumes also
covered the reserve.

**Fix.** Leases are granted in arrival order, first to volumes below their share. The shares together never exceed the
unreserved memory. A small request that waits for the shared buffer now also takes its connection's own memory when that
becomes free.

**Cost.** A waiting large request delays later requests for shared memory, [by up to 5 s](large-waiter-blocks-gateway.md).

**Test.** `BufferPoolTest.SmallRequestsOfManyVolumesDoNotStarveALargeOne`;
`NbdServerTest.SmallRequestsContinueWhileTheSharedBufferIsExhausted`.
