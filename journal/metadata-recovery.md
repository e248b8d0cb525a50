# Recovery from the loss of all etcd members

## Problem

A backup of etcd is outdated within seconds. Managers add and seal streams, raise watermarks and move
homes in etcd, and loggers then drop records. A manager that recovers from an old `VolumeState` does not
know the newer streams, so it serves the homes' older data as if it were current.

## Options

| Option | Assessment |
| --- | --- |
| Rebuild from the self-describing disks, as first designed | Not built; rejected by reasoning. Seals, home readability and the allocation map exist only in etcd. A scan would have to treat every stream as open, which can expose a write that an earlier recovery discarded, and trust one home of each run, which re-replicates the whole cluster. It spins up every disk, and volumes created after the backup have no name. |
| Frequent backups | Any interval leaves a window in which acknowledged writes are lost. |
| Journal in the controllers | They learn a manager's commits only afterwards, and usually share hosts with etcd. |
| Journal in each node, before it acts | Chosen. It is a decorator of `MetadataStore`, so the protocol is unchanged, and the merge is the exact last state that any node acted on. |

The price is one sync in the node's data directory for each new metadata value, off the data path. That
write goes to the host's file system, like etcd's own; it is not charged to a simulated disk, and the
simulator does not run the journal. A server with nothing but sleeping disks would need a boot device
for it.

A value is in only one journal until another node reads it. Losing all of etcd together with a node that
was managing volumes is therefore not recoverable exactly, and the restore refuses instead of guessing.

## Details that the first sketch missed

- Revisions restart in the new etcd, so after a second loss the old, higher revisions would have won.
  Values now carry a restore generation. The end-to-end test restores twice from one backup.
- Only controllers touch the volume ID counter. Restored from the backup, it would have given a new
  volume the ID, and so the homes, of a volume created since. It is raised above every journaled ID,
  including those of deleted volumes.

## One lost member

An empty member that starts under its old ID can vote twice in a term. `daemon etcd` has the others
remove that ID and add a new one before it executes etcd. Joining as a learner was considered and
dropped: promotion needs a supervisor that outlives the `exec`, and the two remaining members must both
commit the addition, so both already hold every committed entry.

## One rolled-back member

A and B commit a write while C is down. B stops, A returns with an old directory, and A and C elect a
leader. With real etcd 3.4.23 they served the old value; `test_etcd_faults.py` repeats that. A directory
from before a replacement of the member's ID never served again.

| Option | Assessment |
| --- | --- |
| Clients refuse a revision that decreases | Built, as a second defence. It protects only processes that outlive the rollback, so not a cluster that lost power. It needs a majority of stale responses, because etcd itself can serve a stale read after a pause (etcd-io/etcd#20418; not observed here). |
| A counter beside etcd's files | It is rolled back with them. |
| Replace the member at every start | Impossible after a power cut of all three, and each restart would delete one of three copies. |
| Start all three once all answer | A and C can still elect C and overwrite B's entries. |
| Start in the order of their logs | Chosen for a cluster without a quorum. etcd reports only its commit index, which it stores lazily, so `daemon etcd` parses the write-ahead log for the last entry. |
| Wait for a new term of the other two | Chosen beside a quorum. Both then hold every committed entry, and the new leader has forgotten how long the member's log was, so an old member is merely a lagging one. |

In 36 rounds under write load, each with one to three killed members, a random start order, and often a
lagging and a rolled-back one, no committed value was lost. All three served again within 0.6 to 4.3 s,
including pauses of up to 1 s after each start.

The price is availability: two members of three no longer restart without the third or an operator. No
design avoids that, because those two cannot distinguish a harmless absence from the scenario above. The
data path has the same rule for an open log pair.

## One corrupt member

etcd checksums its log but not its database, so values now carry a CRC32C that also covers their key. That
is not enough at a restart: etcd rebuilds its index from the stored keys, and a corrupt one makes the real key
missing or old, with nothing to check. `daemon etcd` therefore walks the database first, and treats a corrupt
member like an empty one. Reading everything from two members was rejected because it doubles etcd's read
load. Damage that leaves a well-formed tree of valid records, such as a smaller element count in a page or a
changed deletion marker, was not detected at first. The walk now checks the offsets of the elements, which exposes
both; an older, valid page remains undetected.

The first version ended the log at any bad record. etcd repairs only a torn one, so after one flipped bit
the member was admitted, exited, and left the other two waiting for it. Both now use the same criterion.

## Stale reads of etcd

Debian's etcd 3.4.23 predates the fix for stale linearizable reads after a pause (etcd-io/etcd#20418). It was
not reproduced here. The client's revision check covers each read that follows a commit of the same process, or
a read of a newer revision: the fences at boot, a recovery, and the power-off protocol. Three reads had neither:

| Read | Effect of a stale result |
| --- | --- |
| The epoch, in the read barrier's fallback | A deposed manager serves old data |
| A missing epoch, in garbage collection | A node frees the data of a new volume |
| A missing epoch, anywhere on a node | The journal records a deletion, and a later restore omits the volume |

The first two now confirm the revision with a transaction that deletes a key that never exists. It goes through
the Raft log, but creates no revision. Only such a read records a deletion in the journal. Confirming every
read was rejected, because each would cost a sync on two members.
