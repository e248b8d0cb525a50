# Review of kept snapshots, direct copies and reused names

A model that wrote none of these changes read their code, and then tested them on real processes with scripts that are not in the
repository. Each client compared every byte with its own model, or was `spindown stress`.

## Finding

**A kept snapshot returned zeros for a lost range.** The [proof](snapshots-after-a-loss.md) did not cover lost ranges, which have no version.

1. Every copy of a unit is damaged, and the range is stored as lost. A rebuilt or migrated home has zeros there.
2. A write to it logs an entry that passes the loss on to the snapshot, and then its own record. Neither is decided yet.
3. Both logs lose the entry, but keep the write. Striping can also put the two into different streams.
4. `volume accept-loss` keeps the snapshot. The write ends the lost range, and the snapshot reads the home.

The proof now fails if a remaining record above the decided version overlaps a lost range. `SnapshotProofTest` returns data without that.
The first version of the test still got `EIO`, because the original homes fail their checksums; it needed the migration.

## Tests on real processes

| Subject | Method | Result |
| --- | --- | --- |
| Kept snapshots | Up to four snapshots, and then a drain, an erased home, a revert, a clone, a rolled-back home, or an upgrade from `b278678`. All nodes lose power, and all logs are erased. Each kept snapshot is read, read again after further writes and reclaim, and the newest is reverted to. | 24 runs. 50 of 79 snapshots were kept, and all were exact. The others were named first, and failed. |
| Intact logs | A restore without the journals of both loggers | The snapshot is kept and exact. |
| Direct copy | A copy at 4 MiB/s after an erased node, a drain or flipped bits, under writes and trims, with a snapshot. A home or the manager is killed, paused or loses power. | 12 runs with 48 faults, 33 of them during a repair or migration. 52,000 requests; none failed or was wrong. |
| Scripts with the bare URI | Create, run `qemu-io`, `nbdcopy` or `fio`, delete, create. The client exits or gets a signal; `nbdcopy` also with TLS. | No name was fenced, and no deletion was refused. |
| Old clients | Their gateway is killed, terminated or paused, or the cluster is stopped, before the deletion. A snapshot is recreated below two readers. | No old connection or URI reached the new volume or snapshot. |
| `status` | Six machines are erased in turn, each at the first report of two copies, partly during a drain | 4 runs, no loss. |

One further run of the first row timed out because the script had not accepted the loss of the clone's source too.

An accepted loss after a direct preservation ran only on virtual time, in a new case of `DirectWriterTest`.

## Suspicions that did not hold

| Suspicion | Why not |
| --- | --- |
| Two chunks of a direct copy write parts of one checksum unit concurrently. | `ChecksummedDevice` locks each unit. |
| The source's pass erases entries that a migration's target still needs. | That target's watermark never exceeds the lowest of the other homes. |
| A delayed copy overwrites a later pass. | It has a sequence number, and holds the home's write lock until its last write ends. |
| A direct copy carries no store version. | Its target becomes readable only by a write that has one. |

## Changed tests

| Test | Assessment |
| --- | --- |
| `TenantVolumes` | Weaker: it accepted a fence of any name. One of its two names now closes its connections, and must stay unfenced. A mutation that fences each name that was opened fails 32 of 300 seeds. |
| `SimulateLogLoss` | Weak: one `EIO` skipped the whole snapshot, for any cause. It now compares each readable sector, and tolerates `EIO` only after a home has failed a checksum. `keep-overwritten-snapshot.patch` fails 1 of those 300 seeds. |
| `StatusChecker` | As strict about erased homes, down nodes and the contents of the disks. While the report is newer than the cached state, it takes the list of homes from that report, as `status` does. |
| `DroppedHomeTest`, `VerifiedCopyTest`, `IncompleteRestoreTest`, `test_gateway_names.py` | As strict. Their expected failures became assertions. |
| `DeclareDestroyed` in the fault simulation | It always allows a single copy, so only `RackLossTest` and `test_maintenance.py` check the new refusal. |
| Two `EarlierFeatureLevel` tests, and the bound in `WriteThrottleTest` | Deleted with the code that they tested. |
