# Review of overlapping writes, relayed reads and retired snapshot versions

A model that wrote none of the commits `981a1c39`, `1db6abb5`, `33bcf02b`, `df7c5be5`, `78868136` and `9bc930f6` read them against the promises, ran them on real
processes, and checked the tests that recent commits changed. It found one way to lose a revocation. No client lost data or read a stale sector.

## Findings

| | Finding | How it was found | Result |
| --- | --- | --- | --- |
| 1 | **A revocation could be lost.** A gateway read the revocation key through the leader and the grant from etcd, and the two are not ordered. If an etcd member was stale after a pause, the gateway recorded the new key as checked against the old grant. The connection then stayed open until the next revocation under that key. The history markers prevent it only if a renewal lies between the member's state and the relayed read. | Reading, then a unit test. Not reproduced on real processes. | Fixed: a changed key is read again directly, before the grant. `ExportDirectoryTest.StaleDirectReadDoesNotCancelARelayedRevocation` failed before. |
| 2 | `NbdServerTest.UnsentWriteOfAClosedConnectionReleasesItsDataButKeepsTheOrder` had failed since `981a1c39`, because its write was now sent. | The module's tests | Its first write is now a split one. The assertions are the same. |
| 3 | The RPC fuzz target did not compile. | A full build | Fixed |

## Real processes

Six nodes in three racks, three etcd members, two controllers and two gateways ran on one busy host. One connection to each of two volumes kept up to 200 writes and
trims in flight on 96 sectors, and readers used both gateways. Each read had to return a write at or above the highest one that was acknowledged or read before it.
The faults were lost replies followed by a kill; kills, pauses and partitions of managers, loggers and controllers; and pauses of the gateway and of etcd members.
One run of each pair set `manager.commit_spacing_ms` high enough to defer commits.

| Runs | Faults | Acknowledged writes | Reads | Violations |
| --- | --- | --- | --- | --- |
| Two of 330 s | 89 | 332,184 | 394,929 | 0 |
| Two of 300 s with logs of 16 MiB. They took 237 snapshots of a busy volume, and 841 of a mostly idle one, about half of them directly after a deletion. | 80 | 278,857 | 220,945 | 0 |
| Two of 200 s with full logs of 2 MiB, which refused 24,467 writes | 52 | 82,153 | 192,069 | 0 |
| Two of 110 and 130 s on `65ad612a`, one with thin volumes and one with snapshots | 29 | 132,012 | 165,458 | 0 |
| Control: the mutation `resend-replaced-sectors` | 3 | 12,578 | 14,873 | 146 |

The schedule of the [earlier check](promise-check-of-the-control-plane.md) also passed once, with 100 small volumes, 107 faults and commands, and 53,214 requests to its main volumes.

| Directed case, one run each | Result |
| --- | --- |
| A revocation while either controller, both, or an etcd member is paused | The connection was closed within 9.5 s of the command's end. |
| All etcd members are rolled back by 25 s while the nodes are paused. The controllers resume, stay paused, or restart and lead for 40 s. | The gateway exited within 1.8 s of resuming. |

## Cases checked by reading

| Case | Why it holds |
| --- | --- |
| A chain of successors across an epoch change | Each write omits the ranges of its direct successors, and an entry outlives its conflicts, so every unresolved write of a sector but the last has a successor there. |
| A successor arrives before a write that was refused for a full queue | That write's status stays unknown, so the successor is refused too. |
| A delayed request reaches the same node in a later epoch | The host refuses any other epoch, and starts each epoch at most once. |
| The manager reorders its queue | Neither an older write nor one behind a waiting trim passes a write that it overlaps. |
| A fence that waits for only one log | Index fetches and truncations go through that log. Confirmations and wake-ups need only the raised epoch. |
| A deposed or restarted controller relays | It caches nothing, and markers that lack the gateway's lead to a direct read. |
| A seal whose commit is deferred | Nothing is truncated before the commit, and the report keeps the stored stream. |
| A timed-out write of epochs is applied late | It compares the `EpochChangeRecord`, which each later write changes. |
| A freed snapshot entry becomes valid again | That needs a new snapshot at or below its version. Only the last cut's version qualifies, and a new manager starts above it. An entry that was freed as a duplicate stays one after any deletion. |
| The leader's filters miss a volume | `home_volumes` follows the stored homes, including leaving ones, and `needed_nodes` is not activity. |

## Changed tests

| Change | Verdict |
| --- | --- |
| `f9b36947`, availability | Looser in two places, both justified. A stuck log was documented not to count. The time for slots is bounded, but accrues while any disk of the cluster starts, not only one of the volume. |
| `f9b36947`, status | Stricter: it checks a lower count where it checked none. |
| `b2f114db` | Looser, like the behaviour: a node with a third of its samples late was detected within 30 s, and now needs six minutes. No test had that input any more; `LastingDelayOfAThirdOfTheSamplesIsDetected` has it. |
| `981a1c39` | As strict. Four tests now wait behind a split write, and the rewritten one still checks the final contents. |
| `c94d988b` | Looser: two fixtures pinned `policy.partner_count` to 1, so none of their tests had the default. With the default, 5 of 22 fail. The one about a draining last home fails because half of the volume's runs have another partner, and its plan is valid. `PowerCapTest` now uses the default except in three tests, and has a case with three partners. `BootBudgetTest` stays pinned, and its three failures were not analyzed. |
| `e1bd93b0` | The replaced test asserts the opposite, like the policy. Its replacement was not checked with a mutation. |
| `7d30dff8`, `33bcf02b` | They changed no assertion. |
| `-cpu max,-cx16` | It changes no assertion, timeout or device. The guest's crash was not reproduced. |

## Not covered

- The fault simulation has at most 8 nodes, so no seed has a server with several partners. Under a hard cap, the replacement of one failed server then needs a slot for each partner.
- No run shows that the real processes took a deferred commit, a skipped snapshot version or a direct preservation, because they do not report probes.
- Hung disks, queued handovers and the leader's filters at scale, and overlapping writes to clones or during a revert.
- The code of thin volumes and of sustained writers, which was not read.
- A restore of the metadata that revives a deleted snapshot.
- The journals now learn of a deleted volume up to 10 ms for each node later after a node's failure. The effect on a restore was not tested.
