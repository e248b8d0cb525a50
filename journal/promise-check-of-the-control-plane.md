# Check of the promises after the redesign of the control plane

A model that did not write the code reviewed `eeff6f2f..839085aa`. It found no loss and no stale read. It found one broken promise of
`status`, which is fixed, one bound that is weaker on purpose, and two checks that are weaker than before.

## Promises

| Promise | What the clients' record shows |
| --- | --- |
| P1: an acknowledged write is durable on two machines, in separate racks | All data read back after power cuts, erasures, rollbacks, destroyed nodes and restores of etcd. |
| P2: each sector is a linearizable register | No violation |
| P3: no server powers off with a needed copy | Only indirectly: no loss through caps, sleeps and drains. The power state of each copy was not checked. |
| P4: a write is never dropped, and a read is never stale and never fails | No error reply. No write was refused, so `ENOSPC` was not checked. |
| Faults cost only time, and all copies return | Every volume served and regained its copies after each round. |
| A schedule takes one snapshot for a slot, and deletes only its oldest | No name repeated or returned. Each deleted snapshot had three newer ones. A manual snapshot with a scheduled name stayed. Every third snapshot was read: it held a prefix of the writes, with all from before its slot. |
| A volume with a client is not renamed, and no earlier URI works | No rename succeeded with a connected client. The old URI served at no gateway, and a new volume of the old name read as zeros. |
| Clock jumps, the loss of a rack, damage in two racks, the measured delays | Not checked |

## Real processes

Each run had four to seven nodes, three etcd members, two controllers and two gateways on one host, with TLS between them. The client
records each NBD request, and checks each sector of a reply against a register model. The scripts are not in this repository.

Every run raised `manager.commit_spacing_ms`, since the default postpones nothing at this size. In a control on three nodes, a log record was truncated
after 1 to 2 s with 0, and after up to 18 s, the expected 3 model minutes, with 60,000. A leader was killed or paused only after its standby had
had 18 s to fill its mirror, unless another fault had restarted that standby. Whether a new leader used its mirror was not observed.

| Run | Volumes at the start | Answered requests | Faults and commands | Violations |
| --- | --- | --- | --- | --- |
| Three random schedules with `node.flash_log=true` | 3 each | 87,621 | 189, with damage to disks and to etcd | 0 |
| Kills, pauses and power cuts; the sources of `ebb3e8b4` before its rebase | 304 | 48,474 | 75, with 4 of the leader and 12 renames | 0 |
| Partitions, erasures, rollbacks, damage to etcd and caps, with flash logs | 204 | 76,304 | 87, with 16 of the leader and 11 renames | 0 |
| Restores of etcd while both controllers run | 124 | 34,727 | 123, with 4 restores, 6 of the leader and 43 renames | 0 |

The other runs used `839085aa`. The last three also deleted and created volumes, and had a schedule of 6 s that kept three snapshots.

These runs failed for a cause outside the product. Those with clock jumps were replaced by other seeds, and the others repeated with a corrected script.

| Symptom | Cause |
| --- | --- |
| `timerfd_settime` fails with `EINVAL` after a clock jump | libfaketime shifts absolute times of `CLOCK_MONOTONIC` too, also in a program of three lines. Since `a9367818` the loop arms its timer with a delay. That fix was not run here, so the runs above have no clock jumps. |
| No connection to a renamed volume | The script omitted the token of the new URI. |
| A paused controller ends with `SIGHUP` | The same happens to a paused `sleep` when the shell that started the run exits. |
| Wrong sectors after a rename | The script renamed to a name that existed, took the refusal for an earlier success, and so confused two volumes. |
| A restore is refused | The script left the controllers running, against the manual. One had just restarted, and wrote to the empty store. |

## Reading

| Change | Result |
| --- | --- |
| Status summary (`88f94295`) | **Broken promise, fixed in `a9367818`.** Above 40 nodes and 40 volumes, `status` printed cached counts. Those can miss a new log stream and show a copy too many, and an operator relies on them before the next machine may fail. Found by reading. |
| Postponed commits (`a719d2db`) | P1 to P4 hold, since logs are truncated only after the commit. **One bound is weaker, as the guarantees say:** if the controller, the manager and both loggers fail, and both logs lose synced writes, the undetected loss covers up to 10 minutes instead of one. That is outside the fault model. The limit of 16 MiB is tested only at each commit interval. Removed nodes count for the delay. No mutation covers the postponement. |
| Metadata mirror (`6a9f46ab`) | It cannot miss a deletion: the copy holds every stored key, and is used only if its size equals etcd's count. It cannot survive a restore: it reads through the `HistoryGuard`, and is destroyed with that history. |
| Report and directive deltas (`6a9f46ab`) | Nothing found. A removal, a new boot or a new term sends the whole directive. |
| etcd hashes (`1bbe1136`) | Only equal hashes at the marker's revision skip the comparison of keys. An error or a difference leads to it. The hash has 32 bits. |
| Retention (`c854e5f2`) | It selects by the stored schedule name and the order of creation, so neither a name nor a clock misleads it. The deletion is conditional on the schedules' revision. Each new manager holds all snapshots for 3 minutes, so more frequent failovers suspend retention: with 3 to keep, 21 accumulated. |
| Renewal thread | Its transaction compares the term and the history markers, so it cannot revive a term. It only delays a takeover. |
| TLS handshakes on workers | The poller is level-triggered, so no wakeup is lost. A step owns its session and a duplicate of the socket, and a loaded context is immutable. |

## Changes to existing fault tests

Those of `39208dec` are in [another review](review-of-homes-hold-ranges.md). No mutation was run.

| Change | As strict? |
| --- | --- |
| `StatusChecker::OmitOutdatedCounts` | **No, but it now matches the promise.** It skips a volume for at most 0.5 s for each unreported stream, and then checks it with or without a report. Its premise was false for large clusters until `a9367818`. The refresh also updates all other cached counts, so it can hide their errors. A stricter form would go on checking the skipped volume against all copies but those of that stream. |
| `test_status_and_plan_input_match_the_cluster` is deleted | Stricter: its five seeds were expected to fail, and must now pass as regression seeds. They do, but their executions have changed, so only the unit tests guard those fixes. |
| `test_volumes_serve_within_their_deadline` is not strict | **No.** Its three seeds pass at `839085aa`, so it reproduces nothing, and tolerates their next liveness failure. The strict replacement moves them to `regression_seeds.txt`, and lists seeds that fail now with `strict=True`. |
| The plan checker ignores `report.homes` and omitted runs | Yes. No policy reads the former. The reference policy gets the leader's complete runs, unless two leaders match, and the plans must be equal. |
| The plan checker compares incremental plans with incremental plans | Yes for the summaries, and it now compares moves too. It does not show that an incremental plan equals a full one. |
| Scenarios draw flash logs, the commit spacing and renames; new checks of epochs and outliers | Stricter. The draw of `manager.append_interval_ms` went with that setting. |
| `test_stall_causes_no_election_and_a_hang_does` waits for the standby | Yes: only its setup changed. |
| `reuse-volume-identity.patch` | Yes: only its context changed. |

## Review from `5d23f3bb` to `34d30eee`

Another model that wrote none of the code read the changes that can affect a promise, except for the gateway's certificate and the fault simulation.
It found no loss, stale read, crash or deadlock. It strengthened two checks of `tests/history/` and added one unit test. No sanitizer was run,
so the absence of data races rests on reading.

| Change | Why it holds |
| --- | --- |
| Shared records and reports | Only the event loop assigns the policy's copy, and only between jobs. A job that modifies a record has a third copy. The one reference that spans a suspension, in `CutVolumes`, is under the volume's lock. |
| `PackedVector` | Each reference into an element extends its temporary. The rule for giving up a copy reads only the streams and the runs, which `UnpackCopies` has. |
| The placer is filled on the policy's thread | It holds all volume locks until then, each reservation is made under one, and the first one updates the nodes again. |
| The decoded mirror and its shards | A mirror serves one term, and its last update starts after the election. The count of keys still guards it. No step of the load reads what another step of its stage sets. |
| One read for a recovery; cached node records | The epoch is stored before the read starts. A transaction still compares the revisions of the node records. |
| Deferred seals and moves | A stream stays open in the stored state, which only makes a recovery fence more and a power-off wait. |
| 1,024 keys in a transaction | Such a transaction is never batched, and has few comparisons. |
| Concurrent verification of etcd | A peer whose state changes counts as unknown, so it neither confirms nor completes unanimity. |
| Buffered log reads | The key is the record's version and range, whose data never changes. |
| A returning thin home | It gets zeros only where it holds nothing and no chunk is used, after its releases are replicated. |
| Commits that a node's volumes share (`c75f3ea4` to `34d30eee`) | Logs are still truncated only after the commit, and an older stored boot only makes a home unverified. **One bound is weaker:** the undetected loss outside the fault model covers 64 MiB instead of 16. |

### Runs

All passed. None has the shared commits, or the mirror that shards only states. "Large" sets `manager.commit_spacing_ms=60000`, which enables the deferrals of a large cluster. "Poisoned" overwrites each freed block
with a preloaded library, so that a dangling reference reads invalid data.

| Run | Answered requests | Notes |
| --- | --- | --- |
| 2,100 volumes on 6 nodes, twice, by a script outside this repository | 49,561 | Nine times, the manager of 685 to 1,052 volumes and the leader were stopped within 2.2 s of each other, during creations, deletions and label changes. Each new leader listed every change, and all data read back. Restarted controllers were poisoned. |
| `thin-flash`, `overlaps`, `small-logs`, `sheds` and `partners`, large | 269,423 | `partners` was poisoned. |
| `overcommitted`, poisoned; `full`, twice | 48,923 | |
| The earlier harness, large | 43,825 | Six erasures or rollbacks of an etcd member, and one restore |
| Fault seeds 20,001 to 20,300, poisoned | | |

### Changed tests

| Test | As strict as the promise? |
| --- | --- |
| P3 in `tests/history/` | **It was not.** It accepted the power-off of a last powered home whose partner had already failed, counted a power-off as checked when etcd did not answer, and had no control. All three are corrected, and 242 power-offs pass. It still skips `standard` volumes under a cap, and takes the log records from `status`. |
| The reserve in `tests/history/` | **It was not:** it skipped each server that `status` called unrepairable. With the reserve of two servers, it requires that there is none. |
| `FailoverIsBatchedAndNotRateLimited` expects one transaction | Yes, but no test split a failover any more. `FailoverThatExceedsOneTransactionIsSplit` does. |
| Cap and reserve tests with the default partners | They assert exact plans for another layout. These tests no longer cover one partner, and `BootBudgetTest` raised its reserve from 50% to 55% for that layout. |
| `tests/mutations/run.sh` stops at the first violation | Yes: it needs the same violation within the same seeds. |
| The others | Accessors, paths and added assertions. The shard tests of the mirror now use states, the only sharded records. |
