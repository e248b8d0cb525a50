# The leader's copy of each volume: memory, takeover and status

## Problem

The [third run](time-at-full-size.md#third-run-with-30000-volumes) with 600 nodes and 30,000 volumes missed three targets of the leader:
845 MiB against 512, a failover of 5.3 s against 5, and a `status` of 0.30 to 0.70 s against 0.3.

The figures here are from one host: 600 real nodes with TLS, and 30,000 volumes with the sizes of that run, which have 11 runs on average.
Six cores held the whole cluster and were shared with compilers, at a load average of 100 to 170. CPU times and sizes are
therefore reliable, and elapsed times are not. After the creation this leader had 640 MiB, and the one at full size 700.

## Memory

`heaptrack`, without mimalloc. The first leader was idle. The second had 16,000 attached volumes, which counts against it.

| Live MiB | Before | After | Change |
| --- | --- | --- | --- |
| Runs, homes and streams of the loop | 126 | 45 | Homes are packed in the positional encoding, and decoded at each access |
| The policy's copy of the volumes | 89 | 13 | The loop and the policy share each record and report, copy-on-write |
| Two `SpaceMap`s with their hash tables | 78 | 20 | Each volume's usage is packed |
| The policy's layouts | 41 | 30 | A `HomeGroup` has 64 bytes instead of 104 |
| The loop's fixed structs and reports | 87 | 86 | |
| The policy's models and schedules | 56 | 56 | |
| The rest: totals, plans, the ledger, the summary, the nodes | 105 | 102 | |
| **All** | **582** | **352** | |
| Resident, with mimalloc and 16,000 attached volumes | 657, 662, 667 | 451, 452 | |

Two more changes matter only after a long load, and were not measured. A volume that has changed its manager keeps 160 bytes of counters
instead of a report of 700. The leader extends the allocated ranges to whole runs, because a volume can have 2,048 of them, or 32 KiB in each copy.

A shared report is duplicated from its arrival until the policy's copy takes it. Every volume reports within the 5 s between two
quiet plans, so the loop updates that copy after each heartbeat while no job runs.

| Rejected | Why |
| --- | --- |
| A smaller `HomeRecord` with a separate stored form | It saves half as much as packing, and changes the manager. |
| Omit regular homes from the loop's state, as from the policy's | Code that forgot the rule would silently see no homes. The packed type has the same reads, and a modification does not compile. |
| Share the whole `VolumeObservation` | Each report would copy the record. |
| Return free memory sooner | `mi_collect` freed nothing, and with no decommit delay the leader had 417 MiB instead of 418. Beyond the live heap, 26 MiB are mapped files and the rest is presumably size classes. |
| Smaller buffers for each connection | The profile shows 1 MiB of send buffers with 600 nodes, and no receive buffer among its 45 largest items. |

## Takeover

The standby's mirror held encoded records, so a new leader decoded them all, filled the placer, and copied every volume for the policy.

- **The standby decodes.** A new leader moves the records into its cache. It still completes the mirror after its election, so it never acts on older state.
- **The changes are listed in shards of 1,000 IDs.** For each page of a filtered list, etcd reads the whole rest of the range. Shards make that one scan.
  Only the states are sharded, because a request costs etcd about 4 ms. The measurements below still sharded all four kinds.
- **The policy's thread fills the placer**, from its copy, while the loop takes the first reports. Operations on volumes wait for it.

| Old and new alternately | Before | After |
| --- | --- | --- |
| Load of the volumes, ms | 1,000, 1,252, 1,041 | 674, 1,423, 874, 1,347, 959, 738 |
| Load of the planner, ms | 396, 477, 342 | 48, 73, 43, 52, 49, 39 |
| From SIGKILL until the API answers, s | 3.2, 3.6, 3.5 | 3.0, 4.1, 3.0, 3.9, 4.8, 3.0 |
| Until a creation has completed, s | 5.0, 8.0 | 4.4, 6.5, 7.3, 7.9, 6.5, 4.7 |

**This host shows no gain in the elapsed time**, only in the planner's step. The handshakes of 600 nodes share the leader's cores, and few states
changed, so the shards had nothing to save. One more takeover of the old leader coincided with the attachment of the clients, and took 20 s.
After the last one etcd stopped answering, for an unknown cause, which ended the series. A creation also waits for the first plan.

A standby with a complete `Leader` and a running policy was not built: every service would need a state in which it follows without acting.

## Status

| Median of nine, in two runs each | Before | After |
| --- | --- | --- |
| With new reports, s | 0.33, 0.31 | 0.14, 0.17 |
| The loop's CPU time for that, ms | 209, 196 | 62, 75 |
| From the last reports, as the dashboard asks, s | 0.09, 0.10 | 0.05, 0.05 |
| The loop's CPU time for that, ms | 74, 87 | 42, 49 |

| Change | Its gain, from the difference of the rows or from the profile |
| --- | --- |
| Above 128 nodes, a refresh reads no BMC. Each node still reports, because the redundancy depends on that. | About 90 ms |
| The repair demands persist between summaries, and the cache is a sorted vector | About 15 ms |
| A healthy volume's record and report are not read, and unlisted data is sought only if a node has some | About 10 ms |
| The JSON objects of nodes and disks are built without copies | About 5 ms |

A volume whose manager was late or recovering also scanned all nodes for failed logs: 100 million steps for one summary in a cold start of 1,000 nodes
and 100,000 volumes. The summary now lists the failed logs once for each slice. That gain was not measured by itself.

## At full size

One run with these changes on 600 real nodes, with 99 gateways and every volume under load.

| | Third run | With these changes | Target |
| --- | --- | --- | --- |
| The leader's MiB after the creation | 703 | 484 | |
| After seven minutes of load | 845 | **620** | 512 |
| A new leader's, after 6 s; later | 778; 842 | **561; 585 to 629** | 512 |
| Leader failover, s; the load of the volumes in it | 5.3; 2.0 | **6.1**; 2.3 | 5 |
| `status`, s | 0.30; at most 0.70 | 0.14 to 0.24; 0.81 during a machine's loss | 0.3 |

**The memory misses its target by 110 MiB, and one host does not reproduce that.** With 60 nodes and all 30,000 volumes attached and written every 13 s,
the live heap had 339 MiB and the process 435, of which `mi_collect` freed nothing. The real leader had 120 MiB more than that host's after the creation, and grew by
135 MiB under load. Whether that is live data or sparse pages is unknown. It takes a heap profile of the leader at full size.

**The failover became slower.** The likely cause is that the mirror sharded all four kinds of records, with four readers each. Sixteen readers queued for the eight connections to etcd,
each list took about 20 round trips in sequence, and the load's small steps waited behind them. Three kinds now take one list each.
One host cannot show the gain, because its round trips are too short.

## 100,000 volumes

The same sizes on 150 nodes, without clients, at a load average of about 110. One takeover by the old leader lay between two by the new one.

| | Before | After | Target |
| --- | --- | --- | --- |
| The leader's memory, MiB | 1,848 | **1,199, 1,219** | 1,024 |
| From SIGKILL until the API answers, s | 7.1 | 5.5, 5.5 | 10 |
| The loop's CPU time until then, s | 4.9 | 3.6, 3.2 | |
| Until a creation is refused at the limit, which waits for the placer, s | 7.1 | 6.2, 6.2 | 10 |
| `status` with new reports, median of nine, s | 0.31 | 0.23, 0.20 | 0.5 |
| From the last reports, s | 0.11 | 0.06, 0.04 | 0.5 |
| Creations/s | | 475 | 100 |
| Cold start; 50%, 90% and all serve, s | | 99, 128, 137 | 180 |

The cold start elected a leader after about 56 s, which then assigned 1,300 to 1,500 managers a second. By its profile, about half of the loop's time went to
summaries, which evaluate each recovering volume anew: `cluster up` polls the status, and the background scan ran every 3 s. That scan now
pauses for nine times its duration. The gain was not measured.

**The memory at 100,000 volumes misses its target by a sixth, and clients add to that.** A volume has about 11 KiB, and no item is over a ninth of it:

| KiB for each volume | |
| --- | --- |
| The policy's model; its weekly schedule; its layout | 1.3; 0.7; 1.0 |
| The report: its fixed fields; its homes and disks | 0.7; 1.2 |
| The record: its fixed fields; its runs and the streams | 0.6; 1.0 |
| The packed homes; the loop's and the policy's entries | 0.5; 1.0 |
| The space maps; the totals of the passes | 0.7; 0.4 |

The next steps are to pack the report's homes, to store a schedule's levels in four bits or as runs, and to derive the layout's footprints from the record.
