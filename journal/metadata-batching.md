# One etcd request for many volumes

## Problem

Each volume read and committed by itself, and retried every 250 ms. A request costs etcd's JSON gateway about 1.5 ms of CPU time, almost
whatever its size, so 2,400 volumes saturated three cores at each creation burst, attachment or failover. In the steady state on 600 nodes,
etcd used 2.5 cores. By reading, there were three causes: `HistoryGuard` lacked `GetBatch`, so each gateway read each epoch page by itself every
2 s; each TLS connection read its `VolumeRecord` every 10 s; and the garbage collector read one volume after another.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where | In `StateCommitter`, `ConnectionRegistry` and each reader | One `BatchingStore` below the `HistoryGuard`. Callers are unchanged, and the guard's five marker keys appear once in a request. |
| Commits | One flat transaction, split after a conflict: a deposed manager would delay its neighbours by several round trips | etcd's nested transactions. etcd evaluates all comparisons before any write, so the members of a batch must not use each other's keys. |
| When to send | A fixed delay, which an idle process pays too | One request in flight. The batch is whatever arrived meanwhile, so it grows exactly when etcd is slow. |
| The leader's commits | Batching them: `Election` infers other commits from gaps between the revisions of its renewals | Only its reads are batched. |
| Grants | A watch needs a streaming client. `min_mod_revision` makes etcd read the whole range. | 16 revocation keys. With one key, each revocation would make every gateway read all its volumes. |
| Streams | Opening them at the first attachment moves their cost into the handshake, and a manager does not learn of a detachment | A new volume opens streams at once. An unused one gives them up when it would otherwise replace them. |
| Reports | A flag that each component sets: one forgotten call leaves the leader wrong | A hash of the encoded report. The node still builds every report. |

etcd does not count nested puts toward its `NOSPACE` alarm. It still refuses them while the database exceeds the quota.

## etcd's settings stay

These are estimates for 30,000 volumes on 600 nodes.

| Setting | Reason |
| --- | --- |
| `--snapshot-count=1000` | After each snapshot etcd 3.4 keeps 5,000 entries, whatever the count, so raising it does not raise the lag that a follower is sure to survive. Batching does: about 160 entries a second instead of 1,500 make it 30 s instead of 3 s. Larger entries also make a higher count cost memory. |
| Retention of one minute | States of 2 kB, each committed every 20 s, are 3 MB/s. Ten minutes would be 1.8 to 3.6 GB, above the quota of 2 GiB. A verification cannot mistake a compaction for a difference: its second read is linearizable, and so fails too. |
| Connections | A process now needs one for reads and one for commits, instead of up to eight, and a timeout no longer replaces them. |

## Results

`benchmarks.metadata_load` on four cores of a host with a load average of 100 to 210; [nodes at scale](nodes-at-scale.md) has later figures. One run in
each column, alternating with three of `b278678`. Each cell has the seconds, the etcd requests and etcd's CPU seconds.

| 2,400 volumes | `b278678`, second run | Batching and failure detection | Also shared commit times and cached `NodeRecord`s | Also changed reports only, and the leader's new planner |
| --- | --- | --- | --- | --- |
| Create | 54.5 / 56,044 / 102 | 23.9 / 5,868 / 25.6 | 18.6 / 4,283 / 17.0 | 7.3 / 2,606 / 11.1 |
| No client | 30 / 675 / 5.0 | 30 / 408 / 4.2 | 30 / 416 / 2.9 | 30 / 432 / 3.6 |
| Attach, read and write | 11.4 / 17,034 / 24.9 | 2.0 / 259 / 2.6 | 2.2 / 309 / 2.3 | 1.4 / 244 / 2.0 |
| A node with 600 managers is killed | Over 120 / 142,020 / 198 | 3.2 / 800 / 4.4 | 3.0 / 700 / 4.3 | 3.5 / 884 / 5.2 |
| The next 30 s of writes | Over 120 / 156,128 / 181 | 30 / 1,196 / 7.9 | 30 / 886 / 5.0 | 30 / 607 / 3.8 |

Batching is nearly all of the gain. The benchmark has no TLS clients and no volume that is unused for 5 minutes, and does not count heartbeat
bytes, so only unit tests show the effects of the revocation keys, of unused volumes and of the report filter.

## What remains

- With few volumes on each node, batches are small. The figures for 600 nodes are unmeasured.
- The leader's `Write` reads before it commits, and `LoadVolume` reads three keys in turn.
