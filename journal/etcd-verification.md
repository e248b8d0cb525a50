# A lost write in one etcd member

## Problem

A test replaces the last leaf page of one member's database with its previous contents. The tree is well formed and every
checksum holds, but the applied index is ahead of the records, so etcd never replays them. With release 0.1.0 that member
answered a linearizable read with the older value, beside a quorum and after a cold start.

## Options

Only the chosen option was built. The behaviour of etcd's own checks is from its issues, not from experiments.

| Option | Assessment |
| --- | --- |
| `--experimental-initial-corrupt-check` | It compares hashes only at equal revisions, and has passed on members whose revisions had diverged (etcd-io/etcd#13766). |
| The periodic corruption check | The member serves until it runs. It skips a store that was just compacted (#14325), and its alarm stops all members. The later compaction check at first always blamed a follower (#14828). |
| Compare the files before the start | Members stop at different indexes, so a lost last record looks like a member that lags. |
| Clients ask two members | Covers an external etcd too, but doubles the reads, adds one to each commit, and repairs nothing. |
| Run without clients, commit a marker, compare all keys | Chosen. No cost while serving. The marker makes a diverged revision visible. |

A hash also depends on the compacted revision and on superseded values, so only ranges can show damage. But comparing them took 25 to 45 s for each peer with
30,000 volumes, and 156 s of a cold start. Equal hashes at the marker's revision now confirm a database, and etcd serves after about 15 s. Hashing pages
ourselves was rejected: a serving member is plain etcd, so its pages would still pass the JSON gateway, which is the cost. That gateway has no
route to `HashKV` in etcd 3.4, but the peer listener has `/members/hashkv`. A damaged large database still needs the slow comparison, which a compaction can
make start again.

Three members served 1.2 to 1.9 s after a cold start before, and 1.7 to 2.7 s now (six runs each, one key, a busy host).
One run first took 7.3 s; a shorter timeout for a leadership transfer to a restarting member was followed by no such run.

## Snapshots copy damage

A plain majority is wrong: a damaged leader can send its database to a lagging member, and the two then outvote the
intact one. A hard link to the database exposes a snapshot's rename, and such a member does not count as independent. That
case now stops and needs a restore. Requiring an independent witness always would block the start beside one empty and one
lagging member, so agreement of all existing databases suffices too.

A running member keeps its index in memory, but sends snapshots from the file. etcd 3.4 has no option to lock the file in
memory, and `exec` drops mappings, so a child process holds the lock. A supervising parent would have
changed which process a signal reaches.

## Members that cannot be verified

A client cannot stop a rolled-back member of an external etcd from voting, so such an etcd needs a flag. Controllers
recognize their own members by name. A marker key was rejected: members of earlier releases have none, and it would survive a
move of the data to another etcd.

A member that cannot lock its database now refuses to start. Ending it only when the database outgrows the limit was
rejected, because all three would end together.
