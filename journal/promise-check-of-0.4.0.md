# Check of the promises of 0.4.0

Models that did not write the code checked three commits, and found no loss and no wrong answer.

## Clusters of up to 32 nodes, at `5d23f3bb`

Several partners, rebalancing and the reserve for a repair had only been read, and no fault seed changes a replica count or has a schedule.
`tests/history/` now runs these on real processes. libnbd clients record every request, and a checker reads that record afterwards:

    PYTHONPATH=tests /usr/bin/python3 -m history run DIRECTORY --profile partners --seed 1

Each run has three etcd members, two controllers and two gateways on one host, without TLS, and partitions by nftables. The rates of the
volumes fall as 1/n, and a few regions of each get most requests. Clients time out, move between the gateways, and leave requests in flight on abandoned
connections. A round overlaps faults and commands for up to 30 s. Every volume must then serve, regain its copies, and be read with its snapshots.

| Profile | Nodes | Subject | Runs |
| --- | --- | --- | --- |
| `partners` | 32 | Every fault and command; a schedule, a rename and an emergency | 2 |
| `sheds` | 24 | Frequent sheds of 30% or 60%, and drains | 5 |
| `full` | 18, then 23 | Filled to the reserve. A node is destroyed, and a rack is added. | 3 |
| `thin-flash` | 16 | As `partners`, with thin volumes and flash logs, and without the emergency. CI runs it for 20 s. | 3 |
| `lost-logs` | 16 | Ends with the erasure of every log, and `accept-loss` | 3 |
| `overcommitted` | 9 | Thin volumes of about twice the capacity | 3 |
| `small-logs` | 8 | Logs of 4 MiB under caps | 4 |
| `overlaps` | 6 | Overlapping writes while their managers fail | 4 |
| An upgrade, by a script outside this repository | 16 | Faults on `b278678`, a power cut under load with a node down and with snapshots, and then faults on the new code | 2 |

The 29 runs had 1,925 faults and commands: 652 kills, pauses or power cuts of nodes or racks, 330 partitions, 192 failures of etcd, a controller
or a gateway, 30 stops of everything, 104 erasures, 73 rollbacks, 13 destroyed nodes, 8 destroyed racks, 109 sheds and 102 changes of a replica count, among others.

| Promise | Check | Count | Result |
| --- | --- | --- | --- |
| P1: two machines, in separate racks | A machine or a rack is damaged directly after `status` has shown two copies. After each round, the readable homes in etcd span two racks. | 198 damages; 89 complete reads; 16,535 runs | Kept |
| P2: each sector is linearizable | No read returns an older write than one that was acknowledged or read before. A write of a fenced connection never appears later. | 349,994 reads; 15,353 more of 22 clones | Kept |
| Overlapping writes keep their order | The same check, with the order of sending as the only valid one | 199,100 writes overlapped a pending one | Kept |
| P3: no needed copy is powered off | A server that has gone from running to off has no log record or stream in `status`, and no last readable home in etcd | 774 power-offs | Kept |
| P4: a read never fails, and a write only with `ENOSPC` | Every reply | 957,834 successes; 15,015 refusals, nearly all for full logs | Kept |
| A write that a thin volume refuses has no effect | It is never read, if it lies within one part of 1 MiB | 8,673 refusals | Kept |
| Faults cost only time | Service and all copies within 120 s; no failed assertion | 89 recoveries | Kept |
| A snapshot is one instant, and never changes | It has each write that was acknowledged before the latest one of its cut started. Clones and reverts start from its contents. | 10,024 reads; 10 reverts | Kept |
| Schedules | No name returns, and a deleted snapshot has three newer ones | 330 listings; 84 deletions | Kept |
| Backups | A chain verifies, a copy with one flipped bit does not, and a restore is a valid snapshot | 19 backups; 17 restores | Kept |
| Imports | Ordered writes of 256 KiB to a new volume complete, and read back | 15 | Kept |
| Rename and recreation | Refused with a client. No earlier export name opens, and the new volume reads zeros. | 5 renames | Kept |
| An emergency is a lease | No node runs for three hold times after the deadline, although both controllers restart | 2 | Kept |
| `accept-loss` | Before it, reads fail or are current. After it, they return some earlier write, and the kept snapshots are exact. | 8 volumes | Kept |
| Rebalancing | The added rack ends with no more free space than the others plus one server | 3 | Kept |
| The reserve fits the repair of a server | The fullest server that `status` calls repairable is destroyed without a spare | 3 | Kept for those, but [some servers are not repairable](bugs/open/repair-reserve-is-unusable.md) |
| Data of `135e439`, `d4f34c0` and `b278678` opens whole | `tests/upgrade/`, and the two upgrades | 11 tests | Kept |

The earlier harness ran 10 schedules on 16 nodes, with 290,624 answered requests and no violation. Its 933 faults and commands add 34 clock
jumps, 18 corruptions of sectors, 23 erasures or rollbacks of an etcd member and one restore, and it checks block status and dirty bitmaps.

All 81 selected reproductions of bugs of `d4f34c0` pass. Ten needed a second run: seven lacked `etcdctl`, two exceeded a timeout that I had cut to a third, and I stopped one for its disk space.
Seven others were not run: four need a guest, one a thin pool, one an overlay of `/etc`, and one a build of `135e439`.

**The checker can fail.** `tests/faults/test_history.py` gives it twelve wrong histories, each beside a valid twin, and corrupts a read of a real run.
The observations of an operator had no such control, and no mutated binary was run. [A later review](promise-check-of-the-control-plane.md#changed-tests) added one for P3.

**Fixed.** After every increase of a replica count, `status` said that the volume waited for free space, and the event said that a disk was lost.

### Wrong alarms

13 earlier runs, with 336,981 successful replies and no violation of P1, P2 or P4, are not counted above. Two of the 29 also ended early.

| Alarm | Cause | Correction |
| --- | --- | --- |
| P3, 8 times in 4 earlier runs | The check used `/v1/volumes/NAME/runs`, which has the desired placement. Each volume was migrating. Its actual homes were not recorded, so that cause is inferred. | It reads the readable homes from etcd. Three of the four seeds were repeated, and passed. |
| The reserve, once | The check required `unrepairable_nodes` to be empty. That is the open bug. | The strict form is a test that is expected to fail. |
| Copies did not return, once | They had. The harness waited to see a damaged node running, but the policy had powered it off after its boot. | A later boot and `off` count too. The seed then passed. |
| No URI, once | The first volume was created before a gateway had started. | The run waits for both. The seed then passed. |

### Not checked

- TLS, the Cinder driver, kernel exports, SCSI disks, the measured delays, and more than 32 nodes or about 15 volumes.
- Two machines that are damaged at once, except for a rack and for `accept-loss`.
- A loss of the host's page cache. A power cut is the node's own tearing of its unsynced writes.
- P3 for a `standard` volume under a cap, and for a power-off that ends between two samples of `status`, which are at least 0.5 s apart.
- The bound on the count of partners. After repairs and with three replicas, a server shared runs with up to 21 others.

A seed fixes the settings, but not the timing, so a repetition is another execution.

## Promises at `b5c9eba5`

This and the next three sections describe this earlier check. It found that one mutation had become nearly ineffective.

| Promise | What the clients' record shows |
| --- | --- |
| P1: an acknowledged write is durable on two machines, in separate racks | All data read back after power cuts, 13 erasures, 5 rollbacks and the loss of one rack. |
| P2: each sector is a linearizable register | No violation in any run below |
| P3: no server powers off with a needed copy | Only indirectly: no loss through 10 caps, 15 sleeps and 7 drains. The power state of each copy was not checked. |
| P4: a write is never dropped, and a read is never stale and never fails | No error reply, also under caps. No write was refused, so `ENOSPC` was not checked. |
| Crashes, pauses and partitions cost only time; all copies return | Every volume served and regained its copies after each round of the random schedules. |
| Clock jumps, damaged sectors, damage to etcd, damage in two racks, the measured delays | Not checked |

## Real processes

Each run had six or seven nodes, three etcd members, two controllers and two gateways on one host, with partitions by nftables.
The client records each NBD request, and checks each sector of a reply against a register model. The scripts are not in this repository.

**Barrier.** A reader and a writer use different gateways, and the data is cached. The manager is cut off from all but the reader's gateway,
which is cut off from etcd and the controllers. After the failover, the writer overwrites the data, and the reader then reads it.
In the variants, the loggers are reachable, unreachable, restarted or on the manager's side, or the manager is paused, with or without that gateway.

**Clones.** Four tasks write, trim and zero unaligned ranges that share copy units, and read them through the other gateway. Some trims exceed 1 MiB.
While `status` shows uncopied bytes, the clone's manager, the origin's manager or a logger is killed, paused or loses power. After the copy,
the manager is killed and the whole clone is read. Clones have 48 or 160 MiB, and logs 32 or 128 MiB.

| Run | Faults | Answered requests | Violations | Control: a mutation that the same script catches |
| --- | --- | --- | --- | --- |
| Barrier of the gateway | 21 rounds | 7,635 | 0 | `skip-gateway-barrier`, in the first round |
| Barrier of the manager: the reader's gateway knows no stream | 21 rounds | 630 | 0 | `skip-read-barrier`, in the first round |
| 52 clones | 115 | 28,536 | 0 | `write-clone-before-copy`, in the third clone |
| Two random schedules | 248 faults and commands | 75,712 | 0 | None |

In 35 of the 42 rounds the newer write was acknowledged during the partition, and the reads that followed it waited for the partition's end.
In the other seven, the only other logger was on the manager's side. The write then waited and the reads returned the old data, which is correct.

## Mutations in the fault simulation

| Mutation | Seeds | Caught by |
| --- | --- | --- |
| None | 1 to 300, 637, 2451 | No seed fails |
| `skip-volume-change` | 1 to 300 | 13 |
| `skip-volume-change`, with the former plan checker | 1 to 300 | The same 13, at the same times |
| `delegate-to-sealed-stream` | 1 to 600 | 0. The patch names the unit tests of `manager`, which were not run. `BarrierIsDelegatedOnlyToAnOpenStream` asserts that case. |
| `skip-read-barrier` | 1 to 3,000 | **1**, seed 2451; it was 32 at `5f38e93`. Seed 637 has only a timeout. |

The likely cause of the last row is that most reads now use the gateway's barrier. `tests/mutations/run.sh` still catches the mutation with its default of 3,000 seeds,
but any change of timing can end that. The simulation needs a scenario in which a gateway that knows no stream reads from a deposed manager.

## Changed tests

**"Compare a plan's input with each leader of that instant" is as strict in practice.** With one leader the comparison is the same. The checker now also
covers the plans of a deposed leader, which it skipped. It is weaker in one case: two leaders plan at the same instant, and the stale copy of one
equals the state of the other. A copy that stays stale fails at the next plan. A comparison with only the leader that owns the policy would be exact.

**"Test the import with a small backlog bound over 600 s" is a valid replacement.** The former test was wrong: its result depended on polling.
The configuration, the seed and the limit of 128 MiB/s are those of the first test. Seeds 1, 2, 3, 11 and 12, in MiB/s:

| Duration | Without the last interval of 10 s | With it |
| --- | --- | --- |
| 120 s | 124.2 to 124.6 | 135.7 to 135.9 (four seeds) |
| 600 s | 133.0 to 135.7 | 134.2 to 136.2 |

It is not strictly stronger. It no longer covers the first 300 s, and seed 1 averages 127 MiB/s from 20 to 190 s. It also passes at `9121d32`, where the former test failed.
The oscillation that its comment describes ends after about 200 s with seed 1. The rate then stays at 127 to 131 MiB/s between bursts, so the margin of 5% comes from the bursts.

## Repeat after the last fixes, at `78ce5ef6`

Another model that wrote none of the code ran each profile and the upgrade once, with seeds 784100 to 784110: 696 faults and commands, no alarm and no rerun.
`sheds`, `thin-flash`, `overlaps`, `lost-logs` and `small-logs` had `--set manager.commit_spacing_ms=60000`, which enables the postponed commits of large
clusters; those commits were not counted. The earlier harness added two schedules, with 115 faults and commands, 84,633 answered requests and no violation.
The checker rejected a corrupted read of one run. The list under [Not checked](#not-checked) still applies.

| Promise | Checks | Result |
| --- | --- | --- |
| P1 | 61 damages; 32 complete reads; 6,379 runs | Kept, but see the racks below |
| P2, and the order of overlapping writes | 141,913 reads; 4,472 of clones; 79,233 overlapping writes | Kept |
| P3 | 284 power-offs | Kept |
| P4 | 396,182 replies; 2,471 checks for `ENOSPC`; 3,872 that a thin volume's refusal has no effect | Kept |
| Faults cost only time | 32 recoveries without a crash; 34 returns of all copies; 178 commands | Kept |
| Snapshots and schedules | 4,416 checks of constancy, 2,112 of the instant, 207 of schedules | Kept |
| Backups, imports, renames | 6 restores and 12 verifications; 4 imports; 14 checks of renames | Kept |
| An emergency, `accept-loss`, rebalancing, the reserve, the upgrade | 2, 4, 1, 2 and 1 | Kept |

**"Give the seeds with racks enough space for every copy" probably hides a limit of the planner.** Seed 471 replaces a destroyed rack of eight servers by two.
They had 2 MiB, and one copy of each volume needs 1.5 MiB, so the scenario did not lack space. Two of its volumes have three replicas, and
`SeparationPlanner::FreeSpaceFor` evicts only a run that has no home in the blocked run's rack. So a run keeps two homes in a full rack, while another has none there.
The failing execution was not reproduced: 81 seeds with racks and small disks passed on an earlier build. Real nodes with 984 MiB each show the limit:

1. Create 896 MiB with three replicas on one node of `r1` and two of `r2`.
2. Add a node to `r1` and one to `r3`, and create 512 MiB with two replicas.
3. Destroy the node of `r3`, add two to `r1`, and remove it. 45 s later, 384 MiB are still only in `r1` and no move is pending, although a third replica could move there.

No data is lost, `status` shows it, and it is within the documented exception for a repair. The exception for thin volumes is plausible, since they may refuse writes; it was only read.
The other 96% of the seeds keep the scenarios of `5d23f3bb`, and these two exceptions change no checker. The [corrections of two checkers](checker-corrections.md#corrections-before-release-040) are separate.
60 of 4,000 seeds have several partners, and none has both small disks and racks.

**The changed tests of the reserve and the caps are valid.** They were read, and no mutation was run.

- "Reserve two servers for repairs from 16 servers" keeps the tolerance for rebalancing at one server, which would otherwise have doubled.
- "Run the cap and reserve tests with the default partners" adapts a reserve (50% to 55%), a cap (7 to 8) and a count (14 to 15) to the new layout. The former input of
  `DrainingLastHomeIsNotExchangedForOneThatIsOff` remains in a new test, which expects the exchange and checks the final state. None of these tests covers `partner_count = 1` any more.

**"Look up the entries of a completing batch again after the batch in flight" is complete.** Seed 2653 aborts without it and passes with it; it has no unit test.
The other users of `Redirect` in `reclaim/`, `repair/` and `snapshot/` were read:

| User | After a suspension |
| --- | --- |
| Other batches of `HomeWriter` | The entries are planned before the first suspension, and a retry looks up the ranges. |
| `DirectBatch` | It has resolved its streams before, and the home's node reads by stream and index. A failure falls back to a relayed batch. |
| `RecordReloader` | `FindStream` tolerates a removed stream, and the buffer is keyed by version. |
| `Relogger` | It looks up each entry again by range and version, before the read and before the append. |
| `repair/`, `snapshot/` | They use entries only within a synchronous visitor. |

By reading, the old code could not lose data. A removed stream threw in `GetStream` before the batch was sent, so no watermark rose. Stream IDs are not reused,
so an outdated location gave the same version's data or an error, after which the reader looked the range up again. `b278678` did not have that suspension.

## Final repeat, at `82289077`

A third model ran seeds 6275060 to 6275070 once: 849 faults and commands, 145,647 reads, 408,316 replies and 270 power-offs. **Nine of eleven runs passed. No data was lost, but one promise is broken.**

- **A refused write took effect** (`overcommitted`, 6275066; open). A read returned data of thin writes that had failed with `ENOSPC`, each within one part of 1 MiB. By the record and the code, without a reproduction: after a change of the manager, `Attachment::DeliverRemainder` writes the sectors that no successor overlaps, and then returns a successor's error. The last successor reached into a chunk without space.
- **Three alarms of P3** (`full`, 6275065) are power-offs that began under a cap, and ended from 520 ms before to 27 ms after its removal. The servers started to boot within 125 ms of that removal. The checker uses the cap at its sample, so these are judged false alarms; it is unchanged.
- **Both last fixes are safe, by reading,** and their four seeds fail before them and pass now. A pass completes only a home that holds its whole run, with its last batch. `DirectWriter` requires readable homes, and `AdoptReplacement` makes its home a placeholder at once. The count of replica changes is cluster-wide, so continuous `set-replicas` commands can postpone the repairs of other volumes.
