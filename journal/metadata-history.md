# Rolled-back etcd, and data without a record

## Problem

Four reproductions on release 0.1.0:

| Case | Result | Cause |
| --- | --- | --- |
| etcd and a manager are lost | The volume vanishes, and the next new volume reads its data | Only the manager had journaled the volume's record. The ID counter ignored the other journals' states. |
| A node joins after the backup and is lost | Every controller aborts | Volumes named a node without a record. Its journal was not demanded either. |
| Old etcd directories | A silent stale read; homes of newer volumes are erased | Nothing compared the store with the journals. A missing epoch counted as a deletion. |
| 1,750 volumes created and deleted | A node exits with a full journal | A node that only managed a volume never learned of its deletion. |

The options below were compared by reasoning, except where a number is given.

## Detecting a rollback

| Option | Assessment |
| --- | --- |
| Compare the store's revision with the journal's | Renewals overtake it; the unit test waits until they have. Registrations of other nodes do too. |
| Compare every journaled key | Exact for that node, but thousands of reads at each boot, and most nodes have journaled nothing recent. Kept for five keys; this also covers journals of 0.1.0. |
| A random term ID and the revision of a renewal | Chosen. A term never renews after a rollback, and its successor stores where it ended, so nothing overtakes the position. |

A position for every renewal would sync each journal several times a second forever. The leader publishes one only
if the revision advanced by more than its own renewals, and at most once a second.

Renewals now overlap. Drawing the term ID changed the random sequence of a test with 50% commit timeouts, and showed
that three timeouts in a row left a healthy term unconfirmed for over 5 s.

## Whom a cold start waits for

| Option | Assessment |
| --- | --- |
| Most nodes whose record says "on" | A dead node's record says that forever. After an emergency, two long-dead nodes are the only such nodes, and block the start. The loss of one of two racks blocks it too. |
| Most nodes that have booted | Servers that were off have seen nothing, and outvote those that have. |
| All outside one rack | Exact, because a write's metadata is journaled in two racks. But two of 600 servers failing to boot would need an operator. |
| A stored set of the running nodes; most of them, or all outside one rack | Chosen. The gap is a rollback of under 2 s whose participants are all absent. |

The first version exempted witnesses whose record says "off". A review showed that a copy of etcd from after an
emergency then needs no confirmation at all, so the leader now boots them.

That gap needs damage in two racks. A commit is synced in two members' logs. Without a running quorum, no member starts
until all three have answered, and the newest log starts first, so a commit vanishes only if both of its logs lose it or
the operator passes `--destroyed-member`. A test rolls back one and then two members across a cold start, and keeps the commit.

## Reads under the scenario's shed

The scenario's 30% shed first had an expiry of 5 minutes, which hid timeouts. Without it, and with the shed forced in every
seed, 4 of 500 seeds timed out. In the three that were traced, a volume created under a cap of two machines got both homes on
the servers that the cap kept off. The product should have served: placement now takes a powered server for the first home while
a hard cap is reached. The expiry is gone.

After that fix, 1 of about 1,400 forced seeds timed out. Three servers were capped to two, and a read then found old bit flips in the
only powered home. Booting the other home first exceeds the hard cap. Powering a server off first leaves one machine, which cannot
acknowledge a write (P1); and a log record cannot be truncated while one of its homes is off, so a server with any such record
cannot leave (P3). With empty logs an exchange would be legal, but would stop all writes for a boot; the policy never
takes the last two servers. The scenario's operator therefore ends the cap after 15 minutes, only if it allows two machines and an
older volume has no undamaged powered home. A new volume, or any larger cap, must still serve.

## Loss during other faults

Losing the store at the end of the fault phase found that a restore without the manager's journal undid the fence of an idle volume
(1 of 700 seeds): only commits were replicated. A node now also replicates a new fence token.

On real processes, a node that stopped between the commit of its boot and the journal's sync looked rolled back, so a crash alone
demanded `--missing-journal`. Tolerating a journal that is one boot behind would accept real rollbacks. The node instead journals
the boot ID before the commit, for one more sync in each boot.

## The record of a deletion

A tombstone that each node confirms was the first design. It fails for logs: truncation is not durable, so a
stream reappears at a later boot, after the confirmation, and would be kept as unlisted. Ranges of deleted IDs stay
forever, need no confirmation, and have at most one gap for each existing volume or restore. They also let a
journal drop deleted volumes without a marker for each.

Within a volume, the ID counters of the state are the record. A restore raises them, and stores the skipped range
in the volume's record, so that a home which it did not know is kept.

## More than one journal

| Option | Assessment |
| --- | --- |
| Loggers read the state before each truncation | Two more etcd reads for each commit. |
| The manager waits for a second journal | Exact, but a paused peer delays a failover. It matters only when etcd and that node are lost together. |
| The manager sends each commit to its loggers and new homes | Chosen. No etcd load and no delay. The restore still requires a flag. |

## Adoption

Reusing the old identity needs no relabelling, but fails when that volume still exists. Two homes with equal
watermarks can differ above them, so only one is adopted. A run with that single home would have let the manager
truncate logs with one copy, so the second home exists, unreadable, from the first transaction.

## Heartbeats that cross a restore

Seeds 3575806, 3678816 and 3777925 at 4837d5b stopped a correctly restored cluster with `etcd was rolled back`. The
network delayed a heartbeat by over 30 s, and it reached the new leader before that had read the node's next boot ID.
The leader compared a position in the lost store with the restored one. Such a heartbeat could also count as a witness.

| Option | Assessment |
| --- | --- |
| The simulation waits for the longest delay, 1 min | Hides the fault: the protocol assumes no bound on delays. |
| A restore accepts every revision of the last term | The sources can lack the last term, whose number is then reused. The heartbeat would also confirm the history. |
| A restore increments every boot ID | Changes the input of recoveries and of the next restore's check for outdated journals. |
| Each heartbeat carries the restore generation | Chosen; the check of journals compares generations too. A lower one is refused, and a higher one proves a rollback. |
