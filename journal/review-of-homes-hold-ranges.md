# Review of "Homes hold ranges"

A model that did not write commit `39208dec` read it against the six invariants in `docs/design/protocol.md`, ran it on real processes, and
checked the tests that it changed. The review took 30 minutes on a saturated host. It found three hangs. No client lost data or read a stale sector.

## Findings

| | Finding | How it was found | Result |
| --- | --- | --- | --- |
| 1 | **Hang after an upgrade.** `b278678` repairs onto a disk that the replacements fill. No new home fitted beside its replacement, so the legacy homes pinned the logs of every node. Writes waited also after the failed node had returned, until `disk replace` of the target. | Real processes: a volume of 472 MiB on disks of 512 MiB. With the old release, the same writes completed. | Fixed by the author in "Fill a stored replacement in place after an upgrade". The same script then passed. `FullDiskTest.RepairOfAnEarlierReleaseCompletes` failed before. |
| 2 | **Hang of a rebuild in place.** Only `AddHome` moved a placeholder, in a second commit. After a failover between the two, the next manager resumed the target, and the rolled-back home stayed listed. On a full disk, each copy failed with `kNoSpace`. The earlier protocol restarted each copy under a new ID, which hid that window. | Reading, then a unit test | Fixed: `FillHome` moves an older placeholder on the target's disk. The test checks that the old ID is unlisted, because the fixture's nodes collect no garbage. |
| 3 | **Writes fail after a repair's target fails.** The leader replaces a failed node before the repair delay only if it has pending data. A target has none if the writes miss its ranges, yet the first failed home can release nothing without it. The logs filled, and writes failed with `ENOSPC` for the whole delay. A replacement of the earlier protocol had every write pending. | Real processes. Four earlier runs of the same script passed, probably because a random write hit a range of the target. | Fixed: a node with an unfinished copy also counts as pinning the logs of a volume with logged data. That can replace the failed target of a migration early too. `NodeServiceTest.FailedTargetWithoutPendingDataIsReplacedEarlyIfTheLogsFill` fails without the fix. On real processes, with writes that miss the target, a write got no reply in 30 s before the fix, and all completed after it. |
| 4 | **A home given up without its consent.** In an accepted loss of log records, any partial home with a high enough watermark counted as having all writes of an outdated home. | Reading | Fixed by the author in "Require consent for an outdated home that partial homes do not cover". |
| 5 | Four guards could be broken without a failing unit test; see [the tests](#changed-tests). | Mutations | Each has a test now. |
| 6 | `docs/concepts.md` still said that a snapshot pins the logs until the repair ends. | Reading | Corrected. Its figures for small logs were not measured again. |
| 7 | **Slow repair, open.** After one transient failure, the best returned home is not tried for 2 minutes. The manager meanwhile fills another returned home, and abandons that copy when the 2 minutes end. | Real processes, with three returned homes and copies at 1 MiB/s. That run had not restored both copies within its timeout of 120 s. | Not fixed. It costs up to 2 minutes for each such failure. |

## Cases checked by reading

| Case | Why it holds |
| --- | --- |
| A crash between a copy and its commit | The next manager uses the stored watermark and ranges, and the logs are truncated only by the commit that stores the gain and the release. |
| A power cut during a copy | A copy writes only ranges that no journaled state lists for the home. |
| A delayed write or copy of a deposed manager | The node admits each batch through the epoch fence, and checks for a later request after each read of the source. |
| A pass with a copy during a recovery that has merged only some records | The pass version is raised to the highest floor. No floor of a client's run exceeds the stored decided version, and a recovery merges at least up to that. |
| A trim during a copy | A trim above the pass version stays pending for the target. One below it is written as zeros, also over the old data of a returning home. |
| A snapshot during a repair | The last batch of each pass preserves the whole run before any watermark rises. A direct copy reads only data that its source was allowed to have. |
| A damaged source | The direct copy fails, the relay omits the sector, and the failed holder keeps it, because a release needs a holder on each desired disk. |
| Postponed commits (`a719d2db`) | No commit is postponed while any home is unreadable in memory or in the stored state, which covers each gain and release. |
| Copy counts | `status` and power-offs count only homes that are stored as readable. The removal of a node counts the holders of each sector. |

## Real processes

Each daemon ran as its own process. A client checked every sector of each read against a linearizable register, and the snapshots against their cuts.
Logs had 32 MiB and the cache was off, so that releases were frequent and reads reached the homes.

| Schedule | Runs | Result |
| --- | --- | --- |
| Outages of 18 to 30 s under bursts of writes and trims. Meanwhile kills, power cuts, pauses, partitions, drains, disk replacements, erased, rolled-back and corrupted disks, snapshots, reverts and clones. Copies at 1 or 2 MiB/s, and `manager.commit_spacing_ms` at its maximum. | 3 of 3 to 6 minutes: 86,000 writes, 144,000 reads, 37 read-backs of snapshots | No violation |
| An upgrade from `b278678` during a repair, under the same load | 1 | No violation |
| `b278678` stores a damaged readable home, a bypassed home and two replacements. After the upgrade the readable home is destroyed, so that the legacy homes supply everything. Two runs also take a snapshot. | 3 before the fix of finding 1, and 3 after | No violation |
| The same without damage | 7 | No violation, but the old release mostly finished its copy before the upgrade, so these prove little. |
| A chain of failed targets on the new release alone, then the readable home is destroyed | 5 | No wrong data; findings 3 and 7 |
| The readable home's node stays off after a crash of the whole cluster | 2 | The recovery of the log streams waited for that node, and `status` said so. The old release had finished the repair, so no partial home was involved. Not examined further. |

Not covered: racks, the bound of 65,536 ranges, a metadata restore during a repair, and a volume larger than 10 GiB.

## Changed tests

| Group | As strict? |
| --- | --- |
| Renamed tests of `partial_home_test`, `damaged_source_test`, `test_incomplete_homes.py`, `read_path_test`, `copy_rule_test` | Yes. One lost range is shorter, because the target holds an extent instead of a unit. |
| Three expected failures, now ordinary tests | Stricter. The one for damaged units now raises the disk's capacity, and covers 1,000 units instead of "any number": the disk's bound on partly valid units remains. |
| `UnitIsPaddedOnlyOnceASecondJournalHasItsAbsentSectors`, replaced by `ReturningHomeIsOverwrittenOnlyOnceASecondJournalHasItsReleases` | **No.** It counted urgent accesses, but the copy has background priority. It passed when the replication was moved behind the copy. It now inspects the stored sectors, and has a mutation. |
| The deleted mutation `trust-incomplete-home` | **No.** The guard remained, and no unit test of `manager` or `extent_store` failed without it. Homes that an earlier release has completed have no write stamp and depend on it. The mutation is back, with a test in `extent_store`. |
| The new guards of invariant 5: `HasReleasedSince`, and the fence after a read | No unit test failed without them. The author added one for each. Neither shows a stale read from end to end. |
| The other four deleted mutations | Yes. Two changed deleted code; `regain-without-zeros` and `drop-partial-home-early` replace the others. The latter tests only the rule of two racks, which is what the new code requires. They were not run again. |
| `CatchUpSkipsAnOutdatedReplacement`, deleted | Nearly. `EmptiedTargetIsNoSourceOfTheReturningHome` covers an erased source, but with one target instead of two. |
| `DelayedCopyOfADeposedManagerOverwritesNothing` | Slightly weaker. It no longer requires that the new write reaches the target within 3 s, before the delayed data. |
| `InterruptedCopyRestartsUnderANewHomeId` | Inverted on purpose: a copy resumes. |
| The metadata checker | Stricter: it compares the holders of each sector between two states. It accepts one holder for the rest of a seed after any declared destruction. |
| `extent_store.stale_write_stamp` as a rare probe | No seed has to reach it. A unit test and a mutation do. |
| `model/replacement.pml`, deleted | `extents.pml` covers the new protocol, but neither legacy homes nor ranges smaller than an extent. |
