# Homes hold extents

**State.** Designed and model-checked. Of the steps at the end, the first is built ([direct-copy.md](direct-copy.md)).

## Problem

Repair, migration and the return of a home each have their own rules. The valid ranges of a replacement are the written units
of its checksum table, corrected by five stored fields, and failed replacements form chains. 21 bugs came from that, with stale data,
zeros and discarded last copies among their effects. `bad-sector-blocks-repair`, `bad-sector-blocks-catch-up` and
`snapshot-pins-logs-during-repair` are still open. Thin volumes, bulk writes and wide volumes would each add another rule.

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
4. A bit is cleared only by a commit after which `replicas` holders remain, in two racks if there are two now. The exceptions are those of `docs/racks.md`.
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

## Records

| Record | Field | Meaning |
| --- | --- | --- |
| `HomeRecord` | `std::optional<std::string> held_extents` | Absent: all. Otherwise the bitmap, or its run lengths as varints if that is shorter; the first byte says which. |
| | `WriteStamp stamp` | `(epoch, sequence)` of the last acknowledged request with a watermark |
| | `bool is_placeholder` | Replaces an unreadable home without data |
| `HomeEntry` | `WriteStamp stamp` | Stored in the same journal record as the watermark. `LocalHome::last_accepted_write` already has the value. |
| `HomeReference` | `WriteStamp minimum_stamp` | A lower stamp gives `kStaleHome`. It is zero for homes of earlier releases. |
| `HomeSummary` | `bool is_partial` | From `HomeEntry::is_incomplete`, which the step that gains the last extent clears. `unlisted adopt` must refuse a partial home. A home that has lost bits while it was unreachable looks complete, with its old watermark, which is correct. |

`is_readable` stays, and means "holds every extent". The policy, the power-off checks and `status` then need no change at first, and count a partial home as
no copy. `CountOtherCopies` counts by extent, with bitwise operations on the run's bitmaps.

The extent of the bitmap is `disk.extent_size`, doubled until the run has at most 8,192. A bitmap therefore has at most 1 KiB, also on 20 TB disks, where
the extent is 128 MiB; shorter runs on such disks would be better. The bitmaps of a volume may take 512 KiB. A run has at most four partial homes. At either bound a
run gains extents only in offset order, which encodes in a few bytes, and the step that empties the smallest failed holder goes first.

## The step

One task for each target home, under its `HomeWriter`. It replaces `FillHome`, `AdvanceNewHome`, `WriteReplacementPass` and `CatchUpHome`.

1. Select extents that the target lacks: first those with the oldest entries that a failed holder pins, then, if the copy is due, the next ones in offset order. Take about
   1 s of work. Skip an extent with no reachable intact source.
2. Select the version `P` as for a pass, but at least the floor of each selected extent. Pin those extents at `P`.
3. Send a `CopyHomeRequest` for their ranges that the source lists as written. All other parts of them go into `zero_ranges`.
4. Write the entries of those extents above the source's watermark, and the pending entries of the held extents, up to `P`. The last request carries `P`.
5. On its acknowledgement, set the bits, the watermark and the stamp in memory, and drop the pin. The next ordinary commit stores them. After a failure, only drop the pin.

A source must hold the extent. If the direct copy fails, the manager reads the extent through a `RangeReader`, which combines all holders and marks lost ranges as
today. If a sector's only intact copy is unreachable, the extent does not move. It pins its own records, at most 4 MiB of live data, which the relogger moves when
the log's tail is needed. That closes both `bad-sector` issues.

**Release.** When a failed holder pins 1/8 of a log, a quarter of the backlog bound or data an hour old, one `CommitHomeChange` clears its bits for the extents that have
pending entries and enough other holders. `copy_rule.h` gets `CheckExtentRelease`: `CheckHomeDrop` for each distinct set of remaining holders. The commit compares their
`NodeRecord`s, as a bypass does. The manager clears the bits in memory only after the commit and its second journal. A home without bits is dropped. A release waits for a step
or a read that uses that home, by a counter in `Home` that a completed read compares.

| Case | Procedure |
| --- | --- |
| Repair | Add a home without bits at once. Until the repair delay ends, it gains only pinned extents. |
| Failed target | It is one more failed holder. A new target gains extents, and both lose bits. |
| Return | The home is a target: its first step is the pass for the extents that it still holds. The controller keeps whichever of the two homes holds more. |
| Migration, drain | The same steps, without releases. `HomeDropper` drops the source at the end. A migration now resumes after a failover. |
| Rollback | The home becomes a placeholder, or stays outdated as today while some extent has no other verified holder. |
| Snapshots | A source never has data of a unit that is not preserved, and `PreserveRange` precedes each watermark as today. Any holder can supply an old unit, so the ban on a bypass goes, and with it `snapshot-pins-logs-during-repair`. |
| Accepted loss | The proof of a snapshot reads `HomeEntry::store_version` of a complete home. Each step ends with a `WriteHomeRequest`, which carries it. |
| Lost ranges | A whole lost extent is one without a holder that is no placeholder. `lost-range-limit-blocks-rebuild` needs more: such an extent keeps its records logged instead of listing the gaps between them. |

In `Run`, `min_watermark()` becomes `GetFloor(offset)`, and its old value remains as the minimum for runs without partial homes. Its users are `Recovery` (which
records to ignore), `Relogger`, `BackgroundIo`, `DirectWriter` and `StateCommitter`. `AssignRecord` counts pending data only for holders. `ReadPlanner::SelectSource` tests the bit, after
`PlanUnloggedRange` has split the range at the changes of the bitmaps. A log record must then not cross an extent boundary with different floors: `EraseThrough` splits the entry, and a recovery clips it.

**Cost.** While a holder is down, the first write to each extent costs a copy of 4 MiB, about 25 ms of a disk. A default log of 45 GB postpones that for longer than the whole repair
takes. With logs of 64 MiB, random writes slow to about 40 a second for each source disk, until the run is copied. `test_repair_with_small_logs.py` writes 20 a second.

## Stored replacements and bypassed homes

A manager converts a run when it loads it, in its first commit.

| Stored | Becomes |
| --- | --- |
| A readable home | A holder of all extents. Its stamp is zero until its next pass. |
| An unreadable home without data | A placeholder |
| A replacement without truncated writes, in a run without a bypassed home | Is dropped, or becomes a placeholder if it is the only second holder |
| Bypassed homes and their replacements | Together one *legacy holder* of all extents, whose watermark is that of the last replacement. It is never written. |

The legacy holder keeps its fields, and gets `held_extents` on its last replacement. It pins records and loses bits like a failed home. `IncompleteHomeReader` and `ValidRanges` read from it, and
move to `src/upgrade/`. Without a replacement, it supplies only `unchanged_ranges`, as today.

Filling the replacement in place was rejected: a power cut during the copy would tear the only second copy of its truncated writes. The new home needs space beside the
old one, so a disk converts one run at a time, in the headroom of one run that placement leaves. `tests/upgrade/test_level5_directories.py` has each of these states.

## Budgets

Each node paces the copies that it sends and those that it receives. The disk's scheduler already gives them only the time that client reads leave. A budget from the leader was
the first plan, but both ends of a link know its use exactly and at once. The leader only needs to limit the concurrent copies of each disk, so that runs finish one after another.

## Later uses

| Use | Hook |
| --- | --- |
| Thin volumes | `HomeEntry::fragments` maps only the allocated extents, and a write to an unmapped one takes space from the home's reservation. The manager reserves in batches on every holder, and stores that before it acknowledges the first write. Bits do not change: a holder of an unallocated extent has zeros there. An allocated extent without a holder that has data is lost. |
| Bulk writes | The manager writes a slot on each holder under a new slot ID `(epoch, number)`, outside the home's mapping, so a delayed write can reach no slot in use. A log record names the ID and the range. A pass applies that record by mapping the slot, in one journal record. A holder that lacks the slot loses the extent by a release, and gains it by a step. A slot of an old epoch that no record names is garbage once the home's watermark has passed that epoch. Not modelled. |
| Wide volumes | A placement gives each desired home a *share*: the extents with `index % width == position`. A home converges to its share instead of to all extents, and needs space only for it, as a thin one does. `is_readable` then means "holds its share", and the policy must count copies by extent. |

## Deletions

| Code | Lines |
| --- | --- |
| `home_bypass`, `replacement_pass` | 310 |
| Catch-up and the two kinds of copy in `run_copier.cc`; `AdvanceNewHome` and `GetRedundantVersion` | 190 |
| Absent, omitted and padded sectors in `home_writer.cc` | 150 |
| `unchanged_ranges`, `BeginCatchUp` and `BypassHome` in `run.cc`; the replacement cases of `home_reconciler.cc` | 200 |
| `is_replacement` on the write path of the extent store; `AllowReplacement` in the read planner | 50 |

The new code is estimated at 450 lines. The rows Reclaim, Bypass, Return and Read of `docs/protocol.md` and `model/replacement.pml` go too.

## Order

Each step leaves the product correct, and is in use when it lands.

| Step | Gain by itself | Check |
| --- | --- | --- |
| 1. Direct copy | Speed | Built |
| 2. Write stamps | None: the watermark of a complete home already reveals each rollback that matters. Land it with step 3. | A mutation that omits the comparison |
| 3. `ExtentSet`, floors and the step, for migrations only. Deletes `AdvanceNewHome`. | A migration resumes after a failure, and pins only the extents that it holds | A checker of invariants 1 and 3 against the disks' contents in each commit; mutations for the floor and the pin |
| 4. Reads from partial homes; copy counts by extent | A partial target is a copy of its extents | `power_off_checker` and `status_checker` by extent |
| 5. Releases. Repairs use steps, and runs with a replacement still finish by the old rules. | The three open issues | A mutation of `CheckExtentRelease`; the 50 MiB/s case of `replacement-homes.md` |
| 6. The conversion at load, and the deletions | | The upgrade tests |
