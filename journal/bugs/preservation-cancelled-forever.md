# A preservation is cancelled and logged again forever

**Finder.** The simulation, in seed 103123022 at `b88b93b` and `679e0ca`.

**Symptom.** With logs of 64 KiB, a write to a volume with a snapshot waited for 30 minutes, while the manager logged and
reclaimed thousands of records of its snapshot store.

**Cause.** A logged batch filled the logs by itself, and was cancelled after 1 s without a commit. Reclaim then freed the logs.
The choice of a [direct preservation](../../docs/design/protocol.md#direct-preservation) depended only on their current fill, so the next
attempt was logged too.

**Fix.** After two cancellations without a stored batch, the next batch is direct. One cancellation is not enough, because an
outage of the loggers causes it too, and a direct batch needs etcd. The seed passes with the fix.

**Cost.** That of a [direct batch](snapshots-deadlock-small-logs.md).

**Test.** `SmallLogPreserverTest.UnitThatFillsTheLogsIsPreservedDirectly`.
