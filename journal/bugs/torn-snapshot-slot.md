# A power cut tears a snapshot slot, and the loss of the other home then loses it

**Finder.** The fault simulation, seed 124005173: 1 of 70,000 new seeds. Not run on real processes, nor on earlier releases, which have the same direct writes.

**Symptom.** Reads of a snapshot fail with an error, within the fault model. The volume's own data is not affected, and no read was wrong.

| Seconds | Event |
| --- | --- |
| 58.27 | A [direct preservation](../../docs/protocol.md#direct-preservation) starts to write the slot at store offset 147,456 to its first home, on n03 |
| 58.41 | n03, which also runs the manager, loses power before that write completes |
| 58.69 | The next manager recovers. Its next direct write takes another slot. |
| 74.9 | n02, which has the other home, returns with empty disks |
| 77.6 | The repair finds exactly that slot damaged on n03, and declares it lost |
| 153.2 | With the check of lost ranges disabled, a read of the snapshot `cut4` fails on that slot |

**Cause.** The torn write is established: it left a slot with one intact copy, and nothing verified it afterwards. Why a slot that a direct write may
overwrite was in use after the recovery is not. A guess: a cancelled logged batch had taken the same slot, and the recovery found its entry in the logs.

**Fix.** Open. Candidates: a direct write takes no slot that a cancelled batch may have named; or a recovery after an unplanned boot of a store's home verifies the slots that were free before it.

**Test.** `test_seed_of_a_known_issue_passes` is expected to fail.
