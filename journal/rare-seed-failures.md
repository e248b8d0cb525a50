# Rare failures of the fault simulation

With racks, operator commands and 4 KiB tears, one seed in about 60,000 failed. Letting the loss and restore of
etcd overlap other faults raised that to nine in 66,000, and found real losses: a restore let a node reuse a boot
ID, so a recovery trusted its rolled-back log. Batches of 4,000 seeds show none of this.

Aligning the metadata journal to 4 KiB caused a regression of one seed in 1,500. The first guess, that a short
frame left the rest of a torn one behind, was incomplete: a tear can also spare a frame and destroy its padding.
The first fix seemed confirmed only because a rebase had changed the execution of the failing seeds. Confirm a fix
at the commit that failed, and compare the two traces: they must first differ at the faulty step.

## Faults of the product

These causes are fixed. A star marks a seed that was replayed with its fix. The others rest on unit tests and later batches.

| Commit | Seeds | Cause |
| --- | --- | --- |
| `9c71e9f` | 40500417 | Stale read. A restore accepted a journal for its boot intent, but kept the older boot ID. |
| | 40058403 | `status` counted an unverified home as a second rack. |
| | 40327845 | A node that was removed during its reset booted above a hard cap. |
| | 40410973, 40142748* | A torn discard after a journal's compaction counted as damage. |
| | 40315907 | A node that was restored without its journal lost its rack label. |
| | 40289549*, 40300142*, 40323402* | `unlisted adopt` took a damaged home, and `discard` erased the intact one. See [adoption](verified-adoption.md). |
| | 40405236, 40411362* | A node became a manager before [another journal](state-in-logger-journals.md) had its ID. |
| `7a902dc` | 50035980* | While the other rack was only cut off, a fence was journaled in one rack, which was then lost with etcd. |
| | 50145347* | A power-off waited for a partner's heartbeat, and accepted one from its next boot, on rolled-back files. |
| | 50069169 | A watt cap reserved only used disks. A log and a repair spun up the others. |
| | 50143313 | `rolling-restart --command` did not wait for the watts of a boot. |
| `c370277` | 60408363*; 40284585 at `9c71e9f` | A clone registered for a server that was off, so `node restart` assumed that it held a slot of the cap. |
| `1e32f72` | 61016314 | A restore revived a deleted volume whose two nodes had since been removed. |
| `cd04369` | 23284217 | `status` counted a restarted logger before the seal of its stream was stored. |
| `7bede5c` | 63011316; 64624081* at `3b76686` | A clone registered during a node's start and ended. The node served on in the older boot, and no home could be dropped. |
| | 63021172 | A bypassed home was dropped while both readable homes were in one rack. |
| | 63014459 | With little memory, an empty append queue refused a large batch forever. |
| | 63200971 | A failed disk was probed during its spin-down. |
| `fbfddc2` | 65617763 | Only the nodes of a deleted volume journaled its deletion, and both were then drained and erased. The fix of 61016314 had covered only removals. |

For the watt cap, admitting each spin-up of an unused disk was rejected, because I/O must not wait for the controller.
Reserving every disk costs 6.7 W of headroom for each unused `sas-10k` disk, and nothing once all have homes.

A deleted volume can still return without homes, if etcd is lost within seconds of the erasure of its nodes, and
its manager has not seen the deletion. Its reads then fail, and it can be deleted again.

## Faults of the simulation

| Commit | Seed | Correction |
| --- | --- | --- |
| `c370277` | 60019228* | A watt cap counted as met during an injected boot that the leader had not noticed. |
| | 60414570* | A removed node was blamed for the streams of a revived volume. They are now checked at the removal. |
| `3fc5503` | 62002110 | Commands were retried forever, unlike those of the CLI. |
| `7bede5c` | 63402084 | A clone may register between two boots of one process, as after a crash. |
| `9c71e9f` | 40488093 | Under a cap of two machines, one lost its only disk. Its streams cannot drain without a third, so writes wait, as P4 allows. `status` now names the cap, and the operator ends it. |

Powering that server off with its streams was rejected: its disk can return, and P3 would need an exception.

## Leaving homes as verified copies

`Run::HasVerifiedHome` counts a leaving home, and so permits the rebuild of an outdated one. That is necessary: the
drop waits for that rebuild, and keeps its mark meanwhile. The rebuilt home is unreadable, which cancels the drop.
Only a drop whose commit is already in flight completes, and it has confirmed the other homes in their current boots.
So harm needs damage to every remaining home during that commit, which no verification could prevent.

## Failures at `f01bd3f` and `d4f34c0`

Of 555,000 seeds between 80,000,000 and 81,450,000, eleven failed at `f01bd3f`. A model analysed them, five seeds of `d4f34c0` and
three older ones, and confirmed each cause with a trial patch at the failing commit. None lost acknowledged data.
The final fixes were not replayed on these seeds, whose executions have changed.

| Seeds | Cause |
| --- | --- |
| 80503953 | [An old `accept-loss` gives up a home](bugs/unapplied-accept-loss.md) |
| 81321941, 1500100447 | [A catch-up selects an outdated replacement](bugs/catch-up-selects-outdated-replacement.md) |
| 1500040035, 1500222040; 67027462 at `94021d3` | [A stream opens on an ended boot](bugs/stream-opens-on-ended-boot.md) |
| 80842789 | [A false loss during a recovery](bugs/false-loss-during-recovery.md) |
| 81342936 | [A deposed leader aborts](bugs/deposed-leader-aborts.md) |
| 1500218099 | Reads of a slow disk time out and are resent forever |
| 16106066 at `5c1d3ff` | Journal replication bypasses the link monitor |
| 65617763 at `fbfddc2` | Its lost logs are those of the revived volume above. No replay confirms that fix. |
| 81433243, 80125778, 80748770, 81330478, 1500006531, 80049083, 81436333, 80418021 | [A checker or the simulated operator](checker-corrections.md) |

## Failures from `9e2bd77` to `7488553`

Of 40,000 seeds, 8 failed at `679e0ca`, and of 16,000, one at `7488553`.

| Commit | Seeds | Cause |
| --- | --- | --- |
| `9e2bd77` | 103008054, 103009157 | [`status` counts an invalidated home](bugs/status-counts-invalidated-home.md) |
| | 103011668, 103020837, 103040362 | [`status` trusts an old report](bugs/status-trusts-old-report.md) |
| | 103007850, 103011549, 103013106, 103021917, 103034939 | [A preservation blocks its write](bugs/preservation-blocks-its-write.md) |
| | 103013715, 103040840 | [A restore loses a rack label](bugs/restore-loses-rack-label.md) |
| `679e0ca` | 104004468, 104013612, 104016104, 104031225, 104032149 | [A delayed write replaces its resend](bugs/writer-opened-without-etcd-loses-resend.md). With that fix, 104016104 passes but diverges earlier. The others first differ at the delayed write. |
| | 103119839, 103133150, 104018966 | [`status` forgets an unverified home](bugs/status-forgets-unverified-home.md) |
| | 103084732; 103083460 at `d8d1682` | [`status` misses an unreported stream](bugs/status-misses-unreported-stream.md) |
| | 103132247 | [A manager stays with a damaged home](bugs/manager-stays-with-damaged-home.md) |
| | 104003676 | [A full fallback pair](bugs/full-fallback-pair.md) |
| | 103135610, 104019652 | [The checker counts a disk in a stuck spin-up](checker-corrections.md) |
| `7488553` | 104045911 | [`status` skips a new run](bugs/status-skips-new-run.md) |

## Open failures

- Several seeds [miss a deadline](bugs/open/seeds-miss-deadlines.md).
- A recovery that stalls for a minute can still [store a provisional loss](bugs/false-loss-during-recovery.md), which the
  metadata checker rejects. No seed has shown that yet.
- Seed 63200787, at a commit that is not recorded, did not converge. No fix is confirmed.
- `status` can [miss a stream until its report arrives](bugs/status-misses-unreported-stream.md).
- Failures at `2a4cb28` and `8cc32c7`, and 103046551 at `9e2bd77`, were not replayed with the fixes above. Their messages are of the same kinds.

## Development builds of 0.4.0

| Seeds | Failures |
| --- | --- |
| 70,000, from 120,000,000, 123,000,000 and 124,000,000 | 1 [lost part of a snapshot](bugs/torn-snapshot-slot.md), 1 had a [delayed power-off](bugs/open/power-limits.md), 2 were [faults of the checker](checker-corrections.md), and in 8 [an incremental plan differed](bugs/incremental-plan-differs.md) |
| 6,000 from 130,000,000 | In 2 an incremental plan differed, before its fix |
| 9,000 from 131,000,000, with thin volumes and direct reclaim | 1 was a fault of the status checker |
| 16,000 from 132,000,000 | None |
| About 13,000 from 140,000,000, at `5d23f3b` | 2 were [faults of the cap checker](checker-corrections.md#corrections-before-release-040), and 3 [missed a deadline](bugs/open/seeds-miss-deadlines.md) |

## The last builds of 0.4.0

65,000 seeds from 150,000,000 ran at `78ce5ef`, and from 150,050,000 with the fix of the late moves.

| Seeds | Failure | Cause |
| --- | --- | --- |
| 150047060 | **A read failed** | [A demoted home stayed incomplete](bugs/demoted-home-stays-incomplete.md). Fixed. |
| 150012434, 150029611, 150036318, 150048608 | A third home stayed, or a run was placed in one rack | [A late move](bugs/late-move-after-replica-change.md). Fixed. |
| 150063782 | P3 | Under a cap, the first and still empty run of a snapshot store was placed on a server that was off and on one that had its permission to power off. Open. |
| 150035203, 150037280, 150037583, 150038576, 150044983 | A move never completes | Only with the disks of 1 MiB. The target refuses the copy for lack of space that the planner counts as free, and the old homes stay. Why they differ is unknown. |
| 150009776, 150021584, 150024567, 150037944, 150064159 | The filling of a cluster misses its deadline | Three have a handover near the trim, which then [returns no space](../docs/guides/volumes.md#thin-volumes). One fills 24 servers too slowly. One was not traced. |
| 150007478, 150014869, 150016519, 150028473 | In a partition, writes wait for log space | Not traced; the message is that of [the missed deadlines](bugs/open/seeds-miss-deadlines.md) |
| 150045591 | In a partition, a manager waits for etcd | Not traced |
| 150004330 | A rack may hold all copies | Probably the checker: it took a server for usable that had been destroyed while off. Not changed. |
| 150009683 | Two disks are slow, above the bound | Probably the checker, which counts the disk of a removed server. Not changed. |

35,000 seeds from 151,000,000 ran at `8228907`, the code of the release. None lost data or read wrongly. These failures are open, and were not traced to a cause:

| Seeds | Failure |
| --- | --- |
| 151007303, 151016437 | `status` shows two copies of a sector that only one home has. The first follows medium errors and a disk fault of the damaged machine, and fails at `78ce5ef` too. |
| 151013488, 151031139, 151032850, 151034381 | The filling of a cluster misses its deadline |
| 151019453, 151024940 | A move never completes |
| 151021840 | In a partition, writes wait for log space |
| 151035936, of an unfinished further batch | A server powers off with the last home of an awake volume |
