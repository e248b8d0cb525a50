# A logger journals the state that explains its log

Two fault seeds broke P2 at 20955c9. Both restore the metadata without the manager's current journal.

## Seed 20604099: a truncation that no surviving journal recorded

The manager on n01 reclaimed stream 1 (n01, n02) and truncated it. It sent those commits only to the members of its
newest stream: n03, in its own rack, and n04, which had just lost power. That rack and etcd were then lost. The restored
state listed stream 1 from index 0 and an empty allocation map. The recovery found no record on n02, and served zeros.

| Option | Result |
| --- | --- |
| Send each commit to more nodes, without waiting | Not built: a truncation can still overtake a lost message |
| Make every commit wait for a second journal | Not built: it delays each failover |
| Let the logger read the state from etcd before it truncates | Not built: etcd reads for each member and truncation |
| Wait for a member's journal before truncating its log | Chosen: one round trip in the background. Garbage collection already journals the state that it reads |

The converse also loses writes: a log has acknowledged records of a stream that no surviving journal lists. The first
commit of a stream after the recovery therefore waits for both journals, which costs up to two round trips once.

With the waits disabled, the build reproduced the trace of 20955c9 line for line. With them enabled from 1.06 s, the trace
was the same until the restore, which found the latest state, and the seed passed. It also passed with them always enabled.

## Seed 20600449: a reused boot ID

n01 ran boot 2 twice, as in seed 3777595 of `restore-during-faults.md`. With 8aa4638 the trace first differs in that
boot ID, and the seed passes.

## Seed 170, with these waits: torn padding

A restore refused two journals that had only lost power. Since 5f38e93 each append also wrote its padding, and a torn
write left a valid frame with a flipped bit in the padding. Ignoring the padding would hide a damaged, unaligned frame of
release 0.1.0. The first append of a boot now zeroes a torn frame in a separate write, and no append writes padding.

## Records that only one journal had

| Record | Effect of a restore without that journal | Change |
| --- | --- | --- |
| The ID of a node that joined while all others were off | It had become a manager, but no source required its journal (40405236 and 40411362 at `9c71e9f`). | The leader assigns it no manager until a peer has its `NodeRecord`. |
| A rack label | The node counted as a rack of its own until its next boot (40315907). | Each boot sends the `NodeRecord` to a peer. |
| A log reset, and the disk generations | By reasoning: if the other member was lost too, a recovery took a rolled-back log for complete. | All logs of such a node count as reset. Replication was rejected, because the damage can follow the last boot. |
| A resize | By reasoning: one lost message dropped the acknowledged writes to the added range. | The manager waits for a peer before it exposes the size. |
| The end of a copy | By reasoning: if the source was lost with the manager, the next manager erased the complete copy as unfinished. | The state is resent until a peer has it, and the restore keeps such a copy as unlisted data. |
| A dropped home | None. Its node journals the state before it erases the home. | |

With the first change applied to `9c71e9f` for the new node, both seeds pass. Only 40411362 keeps the time of its restore,
so only that one confirms the change.
