# Review of sustained writers, thin volumes and partners

A model that wrote none of these changes read their code, and tested it with scripts that are not in the repository. The changes are
"Give sustained writers the rate of many disks", "Add thin volumes", the change of a replica count, the latency history, the partners with
the repair reserve, and the drop of a home while another is in standby. It found no loss, no wrong read and no write refused under default settings.

## Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| `/metrics` awaited the history's only thread without a timeout. A stalled disk, or one query of seven days, would block every Prometheus alert. | Code | Fixed by "Bound a history query, and unmap any chunk of zeros" |
| A thin home kept a chunk mapped if over 512 KiB of its written units held zeros, although the manager had released it. Unaligned trims inside a larger trim cause that when two passes apply them. | Code | Fixed by the same commit |
| A forward jump of a controller's clock deleted its whole history. | Code | The same commit limits the rate of expiry. |
| A copy writes data before zeros, so a returned thin home on a full disk can lack space in every attempt. | Code | [Fixed](thin-volumes.md#what-failed) |
| Without a write buffer, the share of a bulk writer with few log pairs was one byte. | Code | "Do not pace a bulk writer to a tiny write buffer" removes that clamp. No effect of it was measured; see below. |

**A wrong guess.** One seed suggested that this clamp had raised the write latency. Three seeds show only variation, and identical results with and without the clamp.
The table has the highest write p99 of an interval, for ten simulated minutes of sequential writes on 4 servers with 2 disks each. No write was refused.

| Load | Before the change, seeds 7 to 9 | After it |
| --- | --- | --- |
| 100 MiB/s, `node.cache_size=0` | 3.5, 60 and 45 s | 34, 19 and 61 s |
| 130 MiB/s, default settings | 28, 28 and 29 ms | 35, 26 and 26 ms |

One observation is unexplained. After the last write of a run with reloads, the script needed about 35 s more than usual to await the reclaim and
read the volume back. At its time scale of 10, that is close to the five minutes for which a home waits for the slowest one (`RecordReloader::kMaxWaitTime`). The last fault had
started four moves and cancelled them. Its logs were not kept, and eight further runs with timestamps for each step did not repeat it.

## Tests on real processes

A client checked every sector against its model. Faults were kills, power cuts and pauses of one, two or all nodes. Seeds from 10 added partitions between two nodes, and
absences of 12 s. Most runs, but none with full disks, also took and verified snapshots. At the end, the client read each volume with either of two home servers stopped.

| Subject | Settings and load | Runs |
| --- | --- | --- |
| Direct reclaim, pipelining | No write buffer, 32 MiB of backlog, unaligned writes of up to 1 MiB | 2 |
| Reload | 4 MiB of cache, random writes of up to 32 KiB. A profile of one run confirmed the reloads. | 11 |
| Thin volumes | Two volumes with chunks of 1 MiB, and a fifth of the writes as unaligned trims | 1 |
| Thin volumes on full disks | Three volumes on three disks of 256 MiB. Each of 33,515 refused writes had to have no effect. | 2 |
| Clones and changes of the replica count | Thin, not thin, and thin with direct reclaim | 3 |
| Upgrade | `b278678` stores a chain of replacements, and the only complete home is destroyed after the upgrade | 1 |

No run had a violation or a crash. Four simulated imports under default settings, on 6 to 12 servers, had no refused or lost write and no unsafe power-off. Their events were a
cap of 50%, two kills, a destroyed rack, and a slow disk followed by a failed disk and a drain.

## Changed tests

| Test | Judgement |
| --- | --- |
| `UnwrittenRunsAheadOfImportsAreStripedOverSeparateDisks` | The same assertions, on twice the servers at five times the rate. Nothing checks the width at the former rate. |
| `BootBudgetTest`, and three tests of `PowerCapTest` | They set `policy.partner_count=1`, which is no longer the default. A new test has several partners and a cap with room for them. None has a failure under a cap without that room. |
| `PolicyFixture`, `SiteTest` | They turn the repair reserve off, so that of their tests only `PartnerTest` has it. |
| `DiskOfASecondHomeKeepsSpinningBetweenMoves` | Replaced by its opposite, as the change intends. The conditions of a drop are unchanged. |
| The tests of imports and of the dashboard | As strict |

## Not covered

- Real processes ran with small bounds. Nothing confirmed that their volumes had log pairs of their own, so only the simulations cover that for certain.
- Partners, rebalancing, the repair reserve and the latency history were only read, and the choice of partners in `SpaceMap` was not.
- Thin volumes with damaged sectors, a resize, a revert, a restore of the metadata, sleeping homes, default chunk sizes, or snapshots on full disks.
- The fault simulation and the C++ tests were not run. The fixes of the history and of thin homes were only read.
