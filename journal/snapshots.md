# Snapshots

Full nightly backups cut a night's saving from 58% to 11%, and a copy of a live PostgreSQL volume did not restore.

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Copy a unit before the client's write | Each first write to a unit wakes a home and waits for it. |
| Redirect new writes to a store | It cannot deadlock, but every read after a failover needs the map, and scans fragment. |
| Copy out inside each home's node | The least I/O. Repair, replacement homes, the copy rule, scrub and restore would each need a second path. |
| **Log old units to internal runs of the same volume** | Four writes for each unit, but all of those apply unchanged. |

## Reclaim now needs log space

| Attempt | Fault seeds, all with snapshots |
| --- | --- |
| Pending units take 1/4 of the free log space, and a full log rotates by re-logging | 4 of 300 stalled with 64 KiB logs, whose relocation reserves were used up |
| At most 1/32 of a log, with padding; reclaim waits only for committed writes, and then uses the reserve; no rotation | None of those; 4 of 2,000 stalled for the causes below |
| Batches are bounded by the node's memory; a store can grow while one rack runs; a repair does not await a node's return | 1 of 20,000, whose disks of 8 MiB were really full |

The parts of each row were not measured alone. Seeds with snapshots now have disks of 32 MiB. With snapshots in a quarter
of the seeds, 12,000 passed. The mutation `cut-without-hold` survives 300 seeds. Neither the code nor the larger
disks have been reviewed.

## Energy

`office-week`, seed 301, disk kWh. `always-on` takes about 32.7 kWh for a weekday on 24 servers.

| Run | `--backup none` | `incremental` |
| --- | --- | --- |
| 6 servers, 22 hours; a first store of 1/16, placed like a volume | 4.44 | 5.00 |
| 24 servers, `--start-hour 30 --hours 24`, with the pruner's fault below | 12.83 | 14.20 |
| 24 servers, `--start-hour 42 --hours 12`, final | 4.71 | 4.92 |

- The first placement kept a 13th of 24 servers on. Stores now start at 1/64 and crowd no disk.
- The simulator's log pruner erased the sectors of the tables, because they are bytes and not tags. That lost snapshots, so
  the second row is not valid. No whole day has been measured since.
- Not tried alone: the policy still spins a disk that holds only the store of an awake volume.
- A migration got `extent_store.no_space` once in each night with backups. The cause is unknown.
