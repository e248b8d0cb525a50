# Independent promise check

The project's tests share their authors' assumptions. This check used only the command line and NBD,
with a client and a history checker written for it by a model that wrote none of the product. Its
scripts are not in the repository.

## Promises

| Promise | Check |
| --- | --- |
| P1: an acknowledged write is durable on two machines | Power cuts of one, several and all nodes. Kill the manager and both loggers, erase one logger, and read. |
| P2: each sector is a linearizable register | The history checker |
| P3: no needed copy is powered off | After a shed under load, move the directories of the nodes that are off, and read all written regions |
| P4: writes may be refused, never dropped | Write to 8 MiB logs under a cap of two machines until `ENOSPC`, and read back |
| Crashes, pauses and power cuts cost only time | No NBD error; I/O resumes after each fault |
| So does loss, corruption or rollback of one machine | Empty, roll back, truncate, zero and bit-flip one node's files |
| Another machine may follow once `status` shows all copies | Lose each home in turn while the volume is active, reduced or sleeping |
| A read fails if every copy is destroyed | Erase both homes; erase both logs |
| A paused gateway or manager neither replays a write nor serves old data | Pause it with a request queued, write through the other gateway, resume |
| A hard cap holds through failures | Count node processes every 50 ms while homes are killed |
| New and grown volumes read as zeros | Resize, delete and create under load |
| Commands, exit codes and JSON fields match the contract | 58 commands; the cycle of sleep, write, manager kill, read miss and wake; sheds; `simulate`; `replay` |

## Method

Each cluster had 4 to 10 nodes, two gateways and three volumes (standard, three replicas, archive) at
time scale 10 or 20. Four libnbd connections to each volume sent overlapping reads, writes, trims and
write-zeroes. Each written sector names its volume, its index and a unique write ID. The checker
tests linearizability per sector. Zeros are not unique, so reads of zeros get only a necessary
condition. It first rejects five deliberately wrong histories.

Seeded steps were: kill, pause or power-cut managers, loggers and homes; kill or pause gateways,
controllers, etcd and the BMC; kill or restart the cluster; empty or roll back a node; faults during
sleep and under caps; emergencies; add, drain and remove nodes; resize and delete volumes; bit flips.
The runs with five clusters cover all four policies, and logs down to 8 MiB.

Not covered: partitions, clock jumps, separate machines and more than 20 nodes.

## Results

| Commit | TLS | Clusters | Steps | Reads | Acknowledged writes | NBD errors | Closed connections | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A working copy near `736252f` | No | 3 | 61 | 103,651 | 70,730 | 0 | 103 | 0 |
| `736252f` | Yes | 5 | 153 | 246,400 | 180,304 | 0 | 324 | 0 |
| `df45ab6` | No | 5 | 109 | 225,804 | 181,747 | 0 | 276 | 0 |
| `218d9d3` | Yes | 5 | 131 | 219,437 | 166,633 | 0 | 267 | 0 |
| `147f543`, caps only | No | 2 | 13 | 21,697 | 10,424 | 0 | 0 | 0 |
| `88fd316`, after the fixes | Yes | 5 | 149 | 261,649 | 198,650 | 0 | 259 | 0 |

Gateway kills, takeovers and cluster restarts close connections. The slowest request of the last run
took 13.4 s.

The directed checks also passed at `88fd316` with TLS. At default settings three sheds took 7.2 to
7.4 s, one of them just after a restart. These ran only on earlier commits: the 58 commands,
truncated and zeroed files, `fio --verify`, `qemu-io`, `simulate` and `replay`.

## Findings

The random faults found no wrong data. Both data findings (6 and 10) came from directed checks of
single sentences in `docs/guarantees.md`.

| | Finding | State |
| --- | --- | --- |
| 1 | A sleeping volume logged on other disks of its home nodes while eight nodes were empty. | Fixed for 6 to 10 nodes. With 4 or 5, a home node can still hold a log, which affects no promise: the pair still spans two machines. |
| 2 | Logs stayed live for 20 s after `volume wake`. | Fixed |
| 3 | `volume sleep` did not reclaim first, and `loggers` listed empty spare logs beside the used ones. | Fixed |
| 4 | `cluster up` after an emergency waited 120 s, and exited with 0 while no node ran. | Fixed |
| 5 | In a simulated shed with 64 MiB logs, the exchange for reclaim began too late: 10,247 writes were refused. | None is refused now. Write p99 in that shed is still 394 s, which P4 allows. |
| 6 | **Wrong data.** With the manager killed and both logs erased, a read returned the previous version. | Fixed: `EIO`. For a rollback of both logs, see [lost-writes.md](lost-writes.md). |
| 7 | The emergency deadline was divided by the time scale, so the command exited with 1. | Fixed |
| 8 | If every powered node fails under a cap, nodes that were off boot and fill it. `node restart` of the failed ones exits with 1, although the docs say that the cap makes room. | Passes 5 of 5 at a cap of three machines. **Open** at a cap of two, where I/O waited until `power restore`. |
| 9 | The last good home of a recovering volume was powered off just after it rejoined. | A 10 s hold was added. The exact case was not repeated. |
| 10 | **Data loss.** An empty or rolled-back home counted as a copy while its disk was in standby. `status` showed two copies, so the loss of the other home destroyed the data. | Fixed for unplanned boots. Disk generations later fixed it for planned power-offs. |
| 11 | A failed node kept its last `live_log_bytes`. | Fixed |
| 12 | `volume wake` could return before the reclaim. | Fixed |
| 13 | A regression made 45 of 45 emergencies at time scale 10 end themselves and boot servers. | Fixed: 15 of 15 hold |
| 14 | A shed from four machines to two, with 8 MiB logs and a repair just started, exited with 1 after 21 s: a node still held log streams. | **Open**; seen once |

## Review of a changed test

`dc04f0f` changed `test_read_fails_if_every_copy_is_destroyed` after finding 6. It keeps the fault and
the `EIO` assertion. If the homes are also the log pair, the error now comes from the blocked
recovery, and the test does not reach the handling of lost homes.
