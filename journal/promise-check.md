# Independent promise check

The project's tests share their authors' assumptions. This check uses only the command line, signals,
the cluster's files and NBD. Its clients and history checker were written by models that wrote none of
the product, and are not in the repository.

## Promises

| Promise | Check |
| --- | --- |
| P1: an acknowledged write is durable on two machines | Power cuts of one, several and all nodes, also during reclaim, and then one node is erased |
| Syncs are real | The cluster runs on its own ext4 image, which is shut down without a flush under load |
| P2: each sector is a linearizable register | The history checker |
| P3: no needed copy is powered off | After a shed under load, move the directories of the nodes that are off, and read all written regions |
| P4: writes may be refused, never dropped | Write to 8 MiB logs under a cap until `ENOSPC`, and read back. Cut all power twice with full 4 MiB logs. |
| Crashes, pauses and power cuts cost only time | No NBD error; I/O resumes after each fault |
| So does any damage to one machine | Erase, truncate, zero, bit-flip and roll back a node's files: whole, or blocks of its data, checksum tree or tables, also while it runs. Likewise an etcd member's log, snapshots and database. |
| Another machine may follow once `status` shows all copies | 48 losses in a row, each at the first such status; a rollback during a planned power-off; a loss during a drain |
| A read fails if every copy is destroyed | Erase both homes; erase or roll back both logs, then `volume accept-loss` |
| A paused gateway or manager neither replays a write nor serves old data | Resume it with a queued request after a newer write: also with only an outdated etcd member awake, and for volume 301 after all other nodes have restarted |
| A closed connection's writes do not follow a reconnection | Close with 40 writes in flight, reconnect and overwrite |
| I/O continues without etcd and controllers | 40 s outages under load |
| `metadata restore` loses no write | Nine losses of all of etcd under load, with old backups |
| A hard cap holds through failures | Sample node processes or watts while nodes are killed |
| An acknowledged creation yields exactly one volume | 300 creations, 30 at a time with duplicate names, while the controllers or two etcd members are killed or paused |
| New, grown and trimmed ranges read as zeros | Volumes from 512 B to 5 TiB, across restarts |
| Commands, exit codes and JSON fields match the contract | 57 commands; the cycle of sleep, write, manager kill, read miss, wake, shed and emergency with the defaults and nine other option sets, up to 100 nodes; `fio --verify`; `replay`; `simulate` with random traces, volumes, events and logs down to 1 MiB |

Not covered: partitions, clock jumps, separate machines, and a volatile cache in the host's drive. The
image keeps a direct write that was never flushed.

## Method

A random run has 2 to 10 nodes, two gateways and three volumes (standard, three replicas, archive). A
batch of such runs covers all four policies, `sas-10k` and `passthrough`, and logs down to 8 MiB. Four
libnbd connections to each volume send overlapping reads, writes, trims and write-zeroes. Each written
sector names its volume, its index and a unique write ID, and the checker tests linearizability per
sector. Zeros are not unique, so reads of zeros get only a necessary condition. In some clusters another
client pipelines sequential writes of up to 2 MiB. Seeded steps draw from 21 kinds of faults and commands.

Those clients are too slow to saturate a log, so some clusters add a client in C++. It never overlaps its own
unresolved writes. Each sector that it reads must hold at least the highest write ID that was acknowledged or
read before. A temporary build that prints the probes showed that each load reaches its path.

| Load | Profile | Path |
| --- | --- | --- |
| Three sequential readers, with overwrites just ahead of them | Both | Prefetch, cache warm-up |
| 96 writes in flight, and reads of the same ranges | `sas-10k` | Striping, and records that wait for a predecessor |
| 32 writes and 32 reads in flight, mainly of 1 MiB | `passthrough` | Log wrap and full logs |
| Aligned overwrites of 256 KiB to 1 MiB | `passthrough` | Deferred reclaim, which the previous load never reached |

### Can the check fail?

| Mutation of the product | Result |
| --- | --- |
| Acknowledge before the log write | Caught: `EIO` after a power cut |
| No `fdatasync` | Caught: no volume serves after the first shutdown of the image |
| Trust a rolled-back home | **Missed in two random runs**, caught by a directed check |
| Cache a prefetch that a write has overtaken | Caught: 1,491 violations |
| Raise the watermark past deferred writes | Caught: 317,228 violations |
| Truncate a striped record that waits for its predecessor | **Missed** in 14 steps; a unit test of the product catches it |

Reclaim is lazy, so the few seconds between a snapshot and its rollback rarely changed a home. The step
now forces a reclaim in between, and reports 16,159 violations for that mutation. The random rollbacks
up to `5f69dc3` therefore tested mainly logs.

## Results

| Commit | Run | TLS | Steps | Reads | Acknowledged writes | NBD errors | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Up to `88fd316` | 25 clusters, before the checksum tree | Some | 616 | 1,078,638 | 808,488 | 0 | 0 |
| `5f69dc3` | 6 clusters | No | 220 | 401,995 | 286,544 | 0 | 0 |
| `814f0ac` | 6 clusters | No | 267 | 506,408 | 341,116 | 0 | 0 |
| `c56f9d6` | 7 clusters | Yes | 324 | 625,344 | 411,161 | 0 | 0 |
| `c56f9d6` | 5 clusters, sanitizer build | Yes | 175 | 311,750 | 203,346 | 0 | 0 |
| `1581eb1` | Shutdowns of the image | No | 50 | 71,609 | 52,156 | 0 | 0 |
| `cdb9b41` | 3 clusters, mainly sector damage | No | 117 | 350,746 | 210,666 | 0 | 0 |
| `2483a5c` | 7 clusters | Yes | 376 | 744,824 | 498,245 | 0 | 0 |
| `2483a5c` | Shutdowns of the image | Yes | 30 | 27,883 | 18,741 | 0 | 0 |
| `1fab0d7` | 7 clusters | Yes | 348 | 670,678 | 446,620 | 0 | 0 |
| `1fab0d7` | Shutdowns of the image | Yes | 30 | 32,546 | 22,761 | 0 | 0 |
| `4eb6c60` | 12 clusters, 5 with the C++ client | Yes | 203 | 653,553 | 959,082 | 0 | 0 |
| `fc62788` | 3 clusters with it, printing probes | Yes | 27 | 161,392 | 76,118 | 0 | 0 |
| `084ae3c` | 3 clusters with it, sanitizer build | Yes | 49 | 218,774 | 241,915 | 0 | 0 |
| `cfc73e5` | 11 clusters, 5 with it | Yes | 258 | 1,045,684 | 1,583,832 | 0 | 0 |
| `0bd015d` | 12 clusters, 5 with it | Yes | 211 | 600,950 | 712,130 | 0 | 0 |
| `cc9db1f` | 5 clusters with it | Yes | 89 | 651,342 | 697,769 | 0 | 0 |
| `cc9db1f` | Shutdowns of the image, with it | Yes | 18 | 38,103 | 184,696 | 0 | 0 |

Gateway kills, takeovers and cluster restarts close connections, which is not counted as an error. One
cluster at `c56f9d6` ended early with finding 26. A twelfth at `cfc73e5` is left out: its Python client ran out
of memory before it had checked its history. The slowest request of the last two rows took 12.0 s, on an
overloaded host.

The directed checks ran again with TLS at the last commit of the table; `fio` ran without. These ran only
on earlier commits: most option sets of the command cycle, 100 nodes, `replay`, random `simulate` inputs, a full
host file system, and a restore after a volume's deletion.

In 1,000 random `simulate` inputs, over several commits, no read was stale, no write lost and no power-off
unsafe. Of the last 400, 21 had refused writes, failed reads or a write p99 above 7 s. Each of these
had logs of at most 64 MiB, and a cap or a failure.

## A second harness

The check of hedging, cached log reads and reclaim pacing used a new harness. One C++ libnbd client records
every request and checks each sector online, including overlapping writes. A write of a closed connection
must not follow one of a later connection. Its loads are 4 KiB at depths up to 128, 1 MiB at depth 32, sequential
streams, unaligned requests up to 32 MiB, a reader that stalls, and a connection that closes with writes in
flight. Each of 32 kinds of steps ends with a read of every volume. Most crashes suspend the writes first,
because new ones would hide a loss. The files were on tmpfs, and partitions are still not covered.

| Commit | Run | TLS | Steps | Reads | Acknowledged writes | NBD errors | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e25a49a` | 11 clusters | Yes | 199 | 4,668,194 | 1,726,651 | 140 | 0 |
| `e25a49a` | 3 clusters | No | 68 | 1,544,028 | 461,507 | 47 | 0 |
| `ff3ab48` | 9 clusters | Yes | 180 | 4,377,403 | 2,420,641 | 0 | 0 |
| `ff3ab48` | 2 clusters | No | 44 | 1,597,786 | 1,546,684 | 0 | 0 |
| `ff3ab48` | 2 clusters, sanitizer build | One | 19 | 323,195 | 70,145 | 0 | 0 |
| `ff3ab48` | Shutdowns of the image | Yes | 5 | 35,778 | 3,336 | 0 | 0 |
| `23f672a` | 4 clusters | Yes | 65 | 1,987,087 | 636,434 | 0 | 0 |
| `23f672a` | 1 cluster | No | 14 | 368,267 | 85,989 | 0 | 0 |
| `441b0c5` | 5 clusters, one with `sas-10k` | Yes | 67 | 1,356,808 | 416,623 | 0 | 0 |
| `441b0c5` | 3 clusters, only a slow logger | No | 3 | 134,806 | 27,110 | 0 | 0 |
| `47adf63` | 4 clusters, one with `sas-10k`; one zeroes identity files and segment tables after their nonce | Yes | 42 | 967,939 | 270,590 | 0 | 0 |

All errors are `ENOSPC` under a cap (finding 30). No process crashed. The slowest request at the last four
commits took 10.2 s, across an emergency. At `ff3ab48`, full logs gave `ENOSPC` and lost nothing in a power cut,
erasing every home gave `EIO`, and fault seeds 700,001 to 701,500 passed. The command contract, concurrent
creations, `volume accept-loss` and damage to etcd's files other than their deletion were not checked again.

Four clusters at `e25a49a` ended early on wrong expectations of the harness. Two reported as a crash that
`cluster up` restarts the BMC simulator. One rejected `ENOSPC` under a cap, which P4 allows. One required
that reads finish after a shed, but they waited behind overlapping writes; that step now stops its writes first.

| Mutation of the product | Result |
| --- | --- |
| Acknowledge after one copy | Caught: `EIO` after one logger was erased |
| Trust a rolled-back home | Caught: 2,821 violations |
| Truncate past the lowest watermark | Caught: 121,631 violations |
| Cache a log read that a write has overtaken | Caught: 72 violations, with `manager.write_buffer_fraction=0` |
| Skip the read barrier | **Missed** in 10 steps of pauses under load. Caught by a new step that queues a read in a paused gateway after a newer write. |

### The rank of a slow pair

`441b0c5` ranks a pair as delayed when its oldest append is overdue, even if it still commits. Two of the
five clusters with TLS concentrated on paused, killed, erased and slow loggers under deep writes.
A review of the change found no lost write, stale read or hang:

- The conditions for a commit and for a read are unchanged.
- Every stalled record is still hedged. While records are queued, the timer selects a stream at least once per
  hedge delay. A stalled pair can outrank a delayed one, but on spinning disks it is failing after 1.5 s.
- A pair that commits with a backlog older than 1.5 s is now failing too. If all are, writes wait and
  the manager may open a fallback pair. Each commit and a timer retry their admission, so this costs only time.

The change adds no test. These alternating runs without TLS give the share of the write rate that was
kept with the slow logger of finding 31:

| Measured by | Rate before, MiB/s | `441b0c5` | `23f672a` | `e25a49a` |
| --- | --- | --- | --- | --- |
| The change's author, on a busy host | 237-328 | 129%, 100%, 126% | 120%, 75%, 92% | 118%, 113%, 96% |
| This check, on an overloaded host | 80-263 | 162%, 67%, 139% | 78%, 61%, 129% | Not run |

`441b0c5` kept more than `23f672a` in all six pairs. But shares far above 100% show the noise, and the
54-64% at `23f672a` were of more than 600 MiB/s, which none of these runs reached.

## Findings

The random faults found no wrong data. Findings 6, 10, 25 and 27, the serious ones, came from directed
checks of single sentences in the docs.

| | Finding | State |
| --- | --- | --- |
| 1 | A sleeping volume logged on its home nodes while eight nodes were empty. | Regressed at the default options, and fixed again. With 4 nodes, a home node still holds a log. |
| 2 | Logs stayed live for 20 s after `volume wake`. | Fixed |
| 3 | `volume sleep` did not reclaim first, and `loggers` listed empty spare logs. | Fixed |
| 4 | `cluster up` after an emergency waited 120 s, and exited with 0 while no node ran. | Fixed |
| 5 | In a simulated shed with 64 MiB logs, the exchange for reclaim began too late: 10,247 writes were refused. | Fixed for that case. Writes are still refused if the logs fill faster than servers boot. |
| 6 | **Wrong data.** With the manager killed and both logs erased, a read returned the previous version. | Fixed: `EIO`. See 19. |
| 7 | The emergency deadline was divided by the time scale. | Fixed |
| 8 | After every powered node failed under a cap, `node restart` exited with 1. | Fixed: 6 of 6 at a cap of two. That cap still has no room to restart a third node. |
| 9 | The last good home of a recovering volume was powered off just after it rejoined. | Fixed by the cap planner's author, with a unit test. This check did not repeat the case. |
| 10 | **Data loss.** An empty or rolled-back home counted as a copy while its disk was in standby. | Fixed, also for a rollback during a planned power-off, from the next boot on. |
| 11 | A failed node kept its last `live_log_bytes`. | Fixed |
| 12 | `volume wake` could return before the reclaim. | Fixed |
| 13 | Emergencies at time scale 10 ended themselves. | Fixed |
| 14 | A shed from four machines to two, with 8 MiB logs and a repair running, exited with 1. | Passes 8 of 8. Two simulated sheds from four to two took 31 s and 45 s. |
| 15 | A write just after `volume sleep` spun the homes up again: 11 of 12 at time scale 100. | Fixed: 0 of 12 |
| 16 | Under a cap, a drain waited for log space that only the next server to boot could free, for 68 minutes. | Fixed: 950 refused writes became 0. |
| 17 | Servers were powered off and booted again while all logs were full. | Fixed by its author; not repeated. |
| 18 | `status` counts a home with an undiscovered corrupt sector, so the loss of the other home gives `EIO`. | **Limit**, now documented |
| 19 | **Stale read, outside the fault model.** Both logs are rolled back and the manager is killed right after a write. With 2 s in between at time scale 20, the read fails with `EIO`. | **Limit**, now documented |
| 20 | Without a cap, small logs fill while a failed disk is repaired. Write p99 was 329 s with 64 MiB, and writes were refused with 4 MiB. | **Open**; P4 allows it |
| 21 | The reconnection probe closes a live parallel connection that reads no reply for 10 s, and delays a write by 42 to 52 ms. | **Limit**, now documented |
| 22 | Restoring a lost log's files did not end the `EIO`, as the docs claimed. | Docs fixed: `volume accept-loss` then keeps its records. |
| 23 | A volume with lost records looked deleted to new connections, and `cluster up` waited 120 s. | Fixed, with a test by its author |
| 24 | `metadata restore` did not say that a node removed after the backup needs `--removed-node`. | Fixed |
| 25 | **Outage.** One flipped bit in one etcd member's log kept the whole cluster down after a restart. | Fixed: 3 of 3 members |
| 26 | `cluster up` directly after a `SIGKILL` found a port still in use. | Seen once, and not since its fix |
| 27 | **Outage.** Like 25, with a database that was missing, empty or older than the member's snapshot. | Fixed: 10 of 10 kinds of damage heal |
| 28 | A deferred reclaim pass reset the age of the pending writes, so `volume wake` could return before their reclaim. Found by reading. | Fixed, with a unit test by its author |
| 29 | **Hang.** Under saturating writes, `node drain` and `node remove` did not return in 290 s: a replaced home was dropped only between reclaim passes, which had no gap. | Fixed in `0bd015d`, with a unit test. Three drains under that load took 4 to 13 s; the slowest removal took 34 s. |
| 30 | After a shed of 6 nodes with 16 or 64 MiB logs, saturating writes filled every log before a server could be drained. The exchange that the docs promised never started, and writes failed until `power restore`. | **Limit**, as in 5, now documented |
| 31 | With `passthrough`, `d6c1239` stopped avoiding a slow logger that still commits. With one logger running for 1 ms in 13, deep 1 MiB writes kept 97-113% of their rate at `e25a49a` (3 runs) and 31-70% at `ff3ab48` (6 runs). | 54-64% at `23f672a` (3 runs). **Probably fixed** in `441b0c5`, but measured only on a busy host: see [above](#the-rank-of-a-slow-pair). |

25 and 27 were side effects of the check for a rolled-back etcd member: after a restart of all three,
each waits for the other two, so one that cannot start stops them all. Other corruption that makes etcd
exit would do the same, until an operator deletes that member's directory. This wait is a second operator
case, where the starting design allows one. The docs state it.

Two observations remain. Under `always-on` a volume is striped over all nodes, so its loggers are also
home nodes. With `passthrough`, `status` can still say `sleeping` directly after a read miss.

## Review of changed tests

Every change to `tests/faults/`, `tests/mutations/` and `src/fault_simulation/` since `348a597` was
reviewed. No limit or workload was reduced, and no seed was removed. Later changes are in
[test-review.md](test-review.md).

| Change | Verdict |
| --- | --- |
| `dc04f0f`, earlier: `test_read_fails_if_every_copy_is_destroyed` | Same fault and assertion. If the homes are also the log pair, it does not reach the handling of lost homes. |
| Sector rollbacks, repeated zeroing, machines erased in turn, three more invariants | Stricter. New fault kinds change every seed's schedule, so an old regression seed no longer replays its bug. |
| Two probes added to `RARE_PROBES` | Both are new branches; no existing probe was exempted. |
| `4eacf2c` splits the fault injector | The same fault names and numeric constants |
| The test of two lost logs restarts nodes and reads through a new connection | Same fault and assertions; it now covers 23. |
| `7268088` starts the cap check later | Weaker only while the leader does not know the cap or a boot, or earlier spin-ups run. Over seeds 900,001 to 900,400 it started 89 times before and 88 after. |
| `937c81a`: the journal test also requires that an unconfirmed miss is not journaled | Stricter |
| `1450916` changes the simulator's reserve gate after a miss | Weaker, see below |

The gate now accepts a sample in which a just-read volume needs a server of the reserve, if the others
are still 30%. It reports these as `held_by_spare`. It also counts a sample as `held` if a just-read volume
has no powered home at all, which used to fail. Both fit the design's definition of the reserve. The first
shows that a valid set of servers exists, not that a shed at that instant would select it. Fractions from
before and after are not comparable. The tolerance of 99.9% is the project's own: the reference says
only that the reserve was held.

## Racks, removals, restores and the upgrade from 0.1.0

A model that wrote none of the product checked `51e51fb` and `25ce998` with a new libnbd client and checker,
which are kept outside the repository. Real clusters of 3 to 12 nodes in three racks ran on one overloaded host,
in tmpfs. Each sector names its volume, offset and write. Requests had 512 bytes to 32 MiB, mostly unaligned, and
included trims. Half of each volume got each write only once, so that no overwrite hid a loss.

| Promise | Check |
| --- | --- |
| P1 | Destroy a rack: under a shed, with servers off, during a drain, or with a site power cut. Erase, roll back, swap, clone or corrupt one node's files. |
| P2 | The write ID of a sector never decreases, through kills, pauses, power cuts, leader changes and emergencies. |
| P3 | Under caps, `status` never shows live log bytes on a server that is off, or a `latency` volume with all homes off. |
| P4 | No read fails. A write fails only with `ENOSPC`. |
| A command that gives up copies is safe | Destroy the node or disk as soon as a concurrent, interrupted `remove`, `drain` or `replace` exits with 0. |
| A restore loses and leaks nothing | Old backups, recreated volumes, old etcd directories and adoption. A new volume reads as zeros. |
| Connection order, `fence`, `delete` | Delayed writes through a proxy never take effect. A volume in use is not deleted. |
| Data of 0.1.0 opens whole | Live records, servers off, drains, corruption, rollbacks, and power cuts during the first starts. |
| Without any copy, reads fail | Destroy both homes, or both members of a log pair. |

The checker reported all eight injected kinds of error, and the delayed write that 0.1.0 accepts.

48 scenarios ran about 230 times, with 890,000 requests and 3,300 injected faults. No read returned stale, foreign
or corrupt data, and no acknowledged write was lost within the fault model. These findings cost only availability:

| Finding | Runs |
| --- | --- |
| Loggers that crash just before or during a hard cap are not booted, although recoveries wait for them. One was forced off and stayed off for 67 model minutes, until `power restore`. Others were neither reset nor forced off. `status` advises `--destroyed`. | 1 random, 3 of 3 directed |
| After the loss of both members of a log pair, a read that overlaps an unresolved write waits instead of failing. | Every run under load |
| `metadata restore` demands `--missing-journal` for an undamaged node that was stopped during its boot. | 1 |
| A site power cut with the failure of one node's disks needs `disk replace --destroyed`. The guarantees say so, but the design's fault model allows only a delay. | 1 |

Two scenarios now take the documented operator step in the last two cases, and then check the data.

One wrong guess: disks of 1 MiB/s were meant to lengthen migrations, but the detection of slow disks failed them,
including those with the last copy. 5 MiB/s and a lower time scale work.

Not covered: partitions other than pauses, clock jumps, TLS, and unsynced writes of etcd. The P3 check trusts `status`.

The first three findings were fixed. All 48 scenarios then passed at `9c71e9f` with a new seed: 188,502 requests and
728 faults.

## Replacement homes, snapshots and returning disks

A model that wrote none of the product checked `f94b7c3` to `f01bd3f` with a new libnbd client and checker, which are
kept outside the repository. Clusters of 3 to 9 nodes in three racks ran in tmpfs. Each scenario ends with a site
power cut, an erased rack and a read of all data.

| Promise | Faults |
| --- | --- |
| P1, P2, P4 | A home is down past the repair delay, and the other is erased before, during or after its return. Also record limits, 512 MiB of memory, returning disks, slot power-off, rack loss, emergencies, `config set` and loss of etcd. |
| P3, as `status` reports it | Sheds of 30% and 50% |
| A fenced write never takes effect | A paused gateway, and a killed or paused manager |
| A cut is one instant and never changes; changed blocks, reverts and clones are exact | Kills, pauses and power cuts during the commands; repairs; restores of old backups |

No read was stale, corrupt or failed. At `f01bd3f`, 24 of 24 scenarios passed. One is a control: it rolls the whole cluster
back, and the checker must report that.

**Open:** `metadata restore` without a backup resets the feature level to 1, even if snapshots exist. By the code, an
older release can then join until the leader raises the level again, after at least 10 s.

One wrong assumption: a new cluster also starts at level 1, so the first runs injected many faults before replacement
homes were enabled. The scenarios now wait for level 3. One run failed because the check's snapshot reader did not
reconnect after its gateway was killed.

Not covered: partitions other than pauses, clock jumps, TLS, real syncs, upgrades, `backup create`, exhausted snapshot
space and a full memory budget. A bypass is only inferred from the logged bytes.
