# A reused snapshot version revives an entry whose slot was freed

**Finder.** The fault simulation, seed 124005173: 1 of 70,000 new seeds. Not run on real processes, nor on earlier releases, which have the same direct writes.

**Symptom.** Reads of a snapshot fail or return wrong data, within the fault model. The volume's own data is not affected.

| Seconds | Event |
| --- | --- |
| 54.0 | Unit 11 is preserved in the slot at store offset 147,456, for a cut at version 2.595 whose hold has expired |
| 55.2 | The repeated cut becomes the snapshot `cut4`. No write has been issued meanwhile, so it has version 2.595 too. |
| 58.27 | The manager takes that slot as free, and a [direct preservation](../../docs/design/protocol.md#direct-preservation) starts to write unit 2 of version 2.595 into it, on n03 |
| 58.41 | n03, which also runs the manager, loses power before that write completes |
| 58.69 | The next manager recovers. Its next direct write takes another slot. |
| 74.9 | n02, which has the other home, returns with empty disks |
| 77.6 | The repair finds exactly that slot damaged on n03, and declares it lost |
| 153.2 | With the check of lost ranges disabled, a read of the snapshot `cut4` fails on that slot |

**Cause.** A log of the slot allocations gave the first three rows; the rest is by reading. When a cut is abandoned, `SlotTable` frees its slots in memory and writes nothing, because no
snapshot uses their entries. But `CutTable::BeginCut` took the last version, so a later cut can have the same one. The stored entry is then valid again for the next manager that
loads the table, while the present one reuses its slot.

**The seed shows the milder effect.** If the slot's write completes and the manager fails before the new entry commits, the snapshot returns
another unit's data without an error. The directed test reproduces that. Only a direct preservation leads there, because a logged one takes versions.

**Fix.** A cut whose version has ceased to be a snapshot takes a new one. It needs no record: the cut waits until the old version has committed, and the
new one then commits at once, like the first version of an epoch. The options that lost:

- A new version for every cut changes the stored state of each idle volume for each of its daily snapshots.
- Keeping the entries of the last version allocated needs the table loaded even without a snapshot, which wakes a disk.

**Test.** `DirectWriterTest.EntryOfAnAbandonedCutDoesNotServeALaterSnapshot`, and the mutation `reuse-retired-version`.
