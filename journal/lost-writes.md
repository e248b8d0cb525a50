# Lost writes, rollbacks and full logs

The fault model says that damage to one machine costs only time, and that destroyed data yields an error.
Five documented exceptions remained. Unless a figure is given, an option was rejected by reasoning.

## Rolled-back sectors

Each sector had its checksum in its own trailer, so an old sector was a valid one. The same held for the
data of a sealed log segment, which nobody had listed.

| Option | Verdict |
| --- | --- |
| A generation in each trailer, and a tree of minimum generations | Tolerates sectors that are newer than the table, but needs the same tree and keeps the trailers. |
| One additive hash for a group of sectors | A read needs the whole group, and a torn write damages sectors that no log record covers. |
| Leaves updated in place | One power cut can tear the same leaf on both homes. |
| A copy-on-write tree of sector checksums (chosen) | One more sync for each reclaim pass. The trailers and the write map become unnecessary. |

Without trailers the files are raw and aligned, and no byte is copied. A microbenchmark on cached data
(three runs) took 26 to 33 us a MiB for the CRC-64 of each sector, against 44 to 46 us for the former copy
and CRC32C.

Reusing CRC32C would have been wrong: a sector that ends with its own CRC32C has the same CRC32C in every
version. A test shows it. Removing the trailers also exposed the envelope's version field, which no
checksum covered, so one flipped bit would have looked like a newer format.

For logs, one checksum a record was already stored, but verifying it reads up to 1 MiB for one sector.
Blocks of 32 KiB bound that. An index entry still has 24 bytes.

Repair found damaged sectors by bisection, two reads for each sector, and only where a client or the scrub
had read. After a partial rollback `status` showed two copies while most of one was bad. Now the node
lists the damaged sectors of a range, and the first one starts a scan of the home. Discarding the home
instead is simpler, but one bad sector in each home would then lose the run.

## Both logs lost, and rollbacks during a planned power-off

An empty log and an unused stream look alike. Storing "this stream is in use" before its first
acknowledgement would put etcd on the write path. Spinning every disk up at every boot would spend
start/stop cycles on disks that have nothing to reclaim. A generation in each superblock answers both.
It must advance at the power-off as well, or a snapshot from the last boot passes.

A rollback within a boot that crashed leaves the generation current. The manager's report, which the
controller copies into the next `EpochRecord`, narrows that window to 5 s without another transaction.
A commit within a minute of any write covers the loss of the controller. In a profile of 4 simulated hours
on 12 servers, the functions added for this and for the log checksums each took under 0.2%.

A fault that erases the next machine as soon as `status` shows all copies failed 15 of 2,000 seeds with my
first version of `status`. That version let the manager count the intact log members, and skipped empty
streams. A report can predate the reboot, and an empty open stream still needs one member. With the
controller comparing boot IDs for every stream, none of those seeds fails.

Sweeps of 120,000 seeds then found two older bugs. In 33 seeds, a report that a lost home needed no more
verification arrived before the layout without that home. In 3, a home that was moving between two disks
of one node counted as two copies. The manager counted them likewise, so with the other home lost it
truncated the logs, and new writes ended on one machine.

## Recovery with full logs

| Option | Verdict |
| --- | --- |
| A larger reserve | The tails grow with the number of volumes, so no fixed reserve suffices. |
| Seal the tail where it is | A client could read a record with one copy. |
| Write the tail directly to the homes | A torn home write and the loss of the tail's only log destroy acknowledged data. |
| Reclaim only the old committed records | Tails can pin every segment. |
| Reclaim finished copies during the recovery (chosen) | The reserve always drains. 19 of 2,000 seeds take this path. |

A copy may reach a home only after etcd records that it counts. Otherwise a later recovery that asks the
other member omits it, and the homes differ. Spin finds that counterexample. My first build did not store
the decided version, and 5 of 2,000 seeds failed, two of them with wrong data.

## Accepting a loss

Marking the unknown ranges as lost would mark the whole volume, because a missing record's range is
missing too. The command therefore requires a flag that accepts stale reads. The consent names stream IDs,
so it cannot cover a later loss.
