# A reused snapshot version revives an entry whose slot was freed

**Finder.** The fault simulation, seed 124005173: 1 of 70,000 new seeds. Not run on real processes, nor on earlier releases, which have the same direct writes.

**Symptom.** Reads of a snapshot fail with an error, within the fault model. The volume's own data is not affected, and no read was wrong.

| Seconds | Event |
| --- | --- |
| 54.0 | Unit 11 is preserved in the slot at store offset 147,456, for a cut at version 2.595 whose hold has expired |
| 55.2 | The repeated cut becomes the snapshot `cut4`. No write has been issued meanwhile, so it has version 2.595 too. |
| 58.27 | The manager takes that slot as free, and a [direct preservation](../../docs/protocol.md#direct-preservation) starts to write unit 2 of version 2.595 into it, on n03 |
| 58.41 | n03, which also runs the manager, loses power before that write completes |
| 58.69 | The next manager recovers. Its next direct write takes another slot. |
| 74.9 | n02, which has the other home, returns with empty disks |
| 77.6 | The repair finds exactly that slot damaged on n03, and declares it lost |
| 153.2 | With the check of lost ranges disabled, a read of the snapshot `cut4` fails on that slot |

**Cause.** A log of the slot allocations gave the first three rows; the rest is by reading. When a cut is abandoned, `SlotTable` frees its slots in memory and writes nothing, because no
snapshot uses their entries. But `CutTable::BeginCut` takes the last version, so a later cut can have the same one. The stored entry is then valid again for the next manager that
loads the table, while the present one reuses its slot.

**The seed shows the milder effect.** If the slot's write completes, logged or direct, and the manager fails before the new entry commits, the snapshot should return
another unit's data without an error. A deleted snapshot that is followed by one of the same version should have the same effect. Neither was reproduced.

**Fix.** Open. Either of these restores the invariant that a freed entry is never used again:

- Each cut takes a new version. That needs a record without data, because `EndCut` and the proof of a snapshot wait for a committed version.
- An entry whose version is the volume's last one stays allocated without a snapshot, also when the table is loaded. Its contents are exact for any cut of that version.

**Test.** `test_seed_of_a_known_issue_passes` is expected to fail.
