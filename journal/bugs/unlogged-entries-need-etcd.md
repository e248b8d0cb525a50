# Leftover unlogged entries made writes depend on etcd

**Finder.** A model tester, on real processes of `8cc32c7`. It was a regression of the fix of `snapshots-deadlock-small-logs`.

**Symptom.** An overload had caused a direct preservation, and had ended. etcd was then paused. Writes to new units failed
with `ENOSPC`, although the logs of 16 MiB were at most 20% full.

**Cause.** The next logged batch awaited `UnloggedEntries::RemoveEntries`, which needs a commit. The wait kept a stale unlogged entry
from overriding the entry of a reused slot after a failover.

**Fix.** The removal runs in the background. A logged batch skips every slot with an unlogged entry, or whose removal is not yet stored and
journaled twice. An entry that a later manager still finds therefore equals the one in the table, or no snapshot uses it.

**Rejected.** A wait only for a batch that reuses such a slot: after a deletion these are the first free slots, so the next snapshot would need etcd.

**Cost.** If the store has no other free slot, the batch fails and is repeated each second until the removal is stored.

**Test.** `DirectWriterTest.LoggedBatchesAfterADirectOneNeedNoMetadata` and `SlotIsNotReusedUntilTheRemovalOfItsUnloggedEntryIsStored` fail with
the wait. The second also reads wrong snapshot data if slots are not skipped. `DirectBatchFlushesUnloggedEntriesToAllHomes` covers the other way
into the table.
