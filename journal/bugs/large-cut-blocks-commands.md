# An oversized transaction blocked every volume command

**Found** by two model testers. A snapshot of many large volumes never returned, and neither did later fences,
revocations and creations.

**Cause.** The etcd client reported every HTTP error as transient, so the leader repeated etcd's refusal forever under
the placement mutex.

**Fix.** The client returns `kLimitExceeded` for a request that is too large or has too many operations. It recognizes
them by their messages, because the statuses 400 and 429 also report transient errors. The documented settings of an
external etcd now include `max-request-bytes`.

**Cost.** Such a cut is refused, and needs several commands.

**Test.** `OversizedTransactionFailsPermanently` runs against a real etcd, and fails without the fix.
