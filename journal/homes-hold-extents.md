# Homes hold extents

**State.** Built. "Repair and migration" in `docs/design/protocol.md` has the rules. This entry has the design as it was modelled, and then
[what the implementation changed](#what-the-implementation-changed).

## Problem

Repair, migration and the return of a home each have their own rules. The valid ranges of a replacement are the written units
of its checksum table, corrected by five stored fields, and failed replacements form chains. 21 bugs came from that, with stale data,
zeros and discarded last copies among their effects. `bad-sector-blocks-repair`, `bad-sector-blocks-catch-up` and
`snapshot-pins-logs-during-repair` were still open. Thin volumes, bulk writes and wide volumes would each add another rule.

| Record of what a partial home has | Verdict |
| --- | --- |
| Its written units, as today | No copy before a truncation, but the manager must ask the disk what is valid, and the disk cannot know about trims, padding or rollbacks. |
| A bitmap on the disk | A failed home cannot be told that it has lost an extent. |
| A watermark for each extent | 50 KB for each home, in every commit. |
| A bitmap of 4 MiB extents in the `VolumeState` | Chosen. 800 bytes for a run of 27 GB. Each extent with a pinned record must be copied before the truncation, but the repair needs that copy anyway. |

## Invariants

The *holders* of an extent are the homes whose bit is set. Its *floor* is their lowest watermark.

1. A holder has every write to the extent up to its watermark, unless a newer one supersedes it. A home that is no holder has arbitrary contents there.
2. A record stays in the redirect map and in two logs while its version exceeds the floor of its extent.
3. The floor of an extent never decreases.
4. A bit is cleared only by a commit after which `replicas` holders remain, in two racks if there are two now. The exceptions are those of `docs/design/placement.md`.
5. No request overwrites an extent that the stored state lists for its home, except with the entries above that home's watermark.

A destroyed, emptied or rolled-back home stays listed as a *placeholder*: a holder that is never read or written. Its frozen watermark keeps new
writes in two logs. It loses its bits like any failed home, so the count of holders needs no separate rule.

## What the model changed

`model/extents.pml` checks 1, 2, 4 and the result of every read, after each action and each recovery. The first sketch had only the bitmap, a pass with
each copy, and the commit. The rules below were worked out while writing the model, and the check fails without each.

| Rule | Without it |
| --- | --- |
| A step raises the target's watermark to at least the floor of each extent that it gains. | Streams are truncated independently. After a failover, an old record in one stream is above the lowered floor, while the record that superseded it is gone: a stale read. |
| The target pins those extents from the start of the step. | The old holders pass the step's watermark during the copy, and the target never gets the records between. |
| A step also is a pass for the extents that the target holds. | Its watermark is one value for the whole run. |
| A home has a *write stamp* beside its watermark. | The sketch relied on each step raising the watermark. An idle volume has no higher version, so a rollback to before the step is undetected. A deposed manager's delayed pass can also have raised the disk's watermark already. |
| An unallocated extent is gained by writing zeros. | A returning home has old data there, which a later partial write exposes. |
| A cleared bit is stored before the extent is overwritten. | A power cut tears the copy, and the next manager finds the bit still set. |

The model has no liveness property, no snapshots, no bulk writes and no legacy holder. Its rollback undoes one step.

## What the implementation changed

| Design | Built | Why |
| --- | --- | --- |
| A bitmap of 4 MiB extents | Sorted ranges of sectors, stored as run lengths of one or two bytes | With a bitmap, an extent with one unreachable sector cannot move, and pins its records. With ranges, the target holds everything else, including a partial write to the damaged unit. That replaces `absent_ranges` and `unchanged_ranges` by no rule at all. |
| A fixed extent, doubled for long runs | 64 KiB, doubled in ten steps from 32,768 listed ranges of the volume | The first write to an extent costs its copy. The results below compare the sizes. The size is only an alignment, so it can change at any time. |
| At most four partial homes in a run | One bound of 65,536 ranges for the volume | It bounds the same thing, the size of the state. |
| A release is a `CommitHomeChange` | Only the first, which makes a readable home partial | That commit orders the release with a power-off, which counts only readable homes. Later releases are stored by the commit that truncates, and the second journal is needed only before a range is overwritten. |
| A step pins its extents at its version | It pins them at their floor, one window at a time | The model reads the logged values when it plans the step. The code reads them after the direct copy, when the source may have passed them. |
| A task for each target | The Reclaimer's pass gains the pinned ranges; the copy calls the same pass | With one task, the snapshot store's run could wait for the copy slot of a run whose preservation waits for that store. |
| A placeholder stays on its disk | It moves to the target's disk under a new ID | Otherwise a rebuild in place needs twice the space, and `disk replace --destroyed` waits for the copy. |
| One legacy holder with `IncompleteHomeReader` | Each legacy home is a read-only holder, whose valid ranges each manager lists once | The ordinary read planner then serves them, and the reader and the extent store's special units are deleted. The listing has no bound, so it is stored only where it is small. |

A stored replacement without truncated writes, the usual case, becomes a placeholder and frees its space; its copy starts again. Any other one becomes a partial home
once it is listed and has stored a write stamp. The first version added a new home beside it instead, relying on the headroom that placement leaves. A model reviewer showed on
real processes that a repair can fill its target disk, so writes waited without end after the upgrade. That remains possible for a replacement with over about 16,000 valid ranges.

**What failed.** The first 400 fault seeds had eight stalls: a copy that waited for a pass left the home reserved if that pass completed it.
One of the next 1,000 found an older livelock, [bugs/direct-preservation-deadline.md](bugs/direct-preservation-deadline.md).

**Results.** Virtual time, four servers with one disk each, a volume of 100 GiB, `fail_disk,0` after 2 of 15 minutes, three seeds unless stated. The random load offers
100 writes of 16 KiB a second to logs of 64 MiB, which is more than the repair can absorb.

| | Replacements (`eeff6f2`) | Held ranges |
| --- | --- | --- |
| Sequential writes of 50 MiB/s, logs of 1 GiB: repair | 1,866 to 1,900 s | 1,438 to 1,446 s, with the first variant below |
| The same: refused writes | 0 | 0 |
| A 900 GB disk at peak, 24 servers, `repair_time`, seed 1 | 21.1 min ([direct-copy.md](direct-copy.md)) | 20.3 min, with the first variant |
| The same from hour 122, seeds 1 and 2 | 16.4 and 15.0 min | 17.4 and 15.1 min, with the placement changes since then |
| A server from hour 122, seed 1 | 161 min | 160 min; its one partner's link is the limit |

| Random load | Writes/s after the fault | Refused, of 90,000 | Repair |
| --- | --- | --- | --- |
| Replacements | 75 (two seeds) | 0 | 1,670 to 1,698 s |
| 256 KiB, doubled for each 8,192 ranges, each copied directly | 46 to 49 (two seeds) | 0, 3,024, 0 | 1,548 to 1,606 s |
| 256 KiB until 32,768 ranges; short ranges relayed in batches | 54 to 57 (two seeds) | 161, 0 | 1,690 to 1,708 s |
| The same with 64 KiB (chosen) | 56 to 58 | 0 | 1,658 to 1,698 s |
| The same with 256 instead of 64 ranges in a pass | 56 to 58 | 0 | 1,664 to 1,694 s |

The chosen variant keeps the old rate for the first 16,000 scattered writes. Then the bound on the state makes the extents grow, which a replacement, with its
valid units on its own disk, did not need. That is the price of this design. With default logs, a release starts only after 5.6 GB of writes or an hour.

**Not closed.** `lost-range-limit-blocks-rebuild`: each gap between two logged writes still needs an entry in one etcd value, whether as a
lost range or as a range that is not held.

## Budgets

Each node paces the copies that it sends and those that it receives. The disk's scheduler already gives them only the time that client reads leave. A budget from the leader was
the first plan, but both ends of a link know its use exactly and at once. The leader only needs to limit the concurrent copies of each disk, so that runs finish one after another.

## Later uses

| Use | Hook |
| --- | --- |
| Thin volumes | `HomeEntry::fragments` maps only the allocated extents, and a write to an unmapped one takes space from the home's reservation. The manager reserves in batches on every holder, and stores that before it acknowledges the first write. The held ranges do not change: a holder of an unallocated extent has zeros there. An allocated extent without a holder that has data is lost. |
| Bulk writes | The manager writes a slot on each holder under a new slot ID `(epoch, number)`, outside the home's mapping, so a delayed write can reach no slot in use. A log record names the ID and the range. A pass applies that record by mapping the slot, in one journal record. A holder that lacks the slot loses the extent by a release, and gains it by a step. A slot of an old epoch that no record names is garbage once the home's watermark has passed that epoch. Not modelled. |
| Wide volumes | A placement gives each desired home a *share*: the extents with `index % width == position`. A home converges to its share instead of to all extents, and needs space only for it, as a thin one does. `is_readable` then means "holds its share", and the policy must count copies by extent. |
