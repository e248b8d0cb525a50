# Review of changed tests and gates

## Problem

Changing a failing test can hide a product bug. A model that wrote neither the product nor these changes
checked each one: is the replacement as strict, and if not, does the product need the difference?

## Real processes and the log fuzz test

| Change | Verdict |
| --- | --- |
| The empty-home test commits the watermarks first | Stricter: the logs no longer supply the contents, and the test requires that the loss is detected. |
| The cap test uses 64 MiB volumes instead of one of 4 GiB | As strict: it fails unless a volume has exactly one powered home, and checks the cap while the read waits. |
| The repair test sets the delay to a day | Stricter: only log pressure can now start the repair. |
| PostgreSQL runs as a child process instead of through `pg_ctl` | As strict: `SIGQUIT` is the same immediate shutdown, an exit during recovery fails the test, and the start timeout fell from 300 s to 120 s. The cause of the original failure is unconfirmed, because its log was deleted. |
| The PostgreSQL test pauses `pgbench` until the volume sleeps | **Weaker; reverted.** It dropped `volume sleep` under load, and a command that times out because a read ended the sleep is a product bug. `ffa4f72` makes it return in that case. The test now has both steps, and passed nine cycles. |
| The log fuzz test accepts `kCorrupt` | **Weaker; reverted.** It hid no bug, but would have passed with every read corrupt. With the segment written first, the original assertion passes. |

The first three tests were changed before their first commit, so only their final form could be checked.

## Fault simulation

To measure what each exemption hides, the stricter checks were put back at `d2ee7a9` and run on seeds 1 to
4,000 (the reset check on 1 to 2,000). That cannot exclude rarer cases.

| Change | Seeds that fail the stricter check | Verdict |
| --- | --- | --- |
| Open streams are bounded for each epoch, not in total | 0 | **Weaker, and it hid a product bug.** Interrupted recoveries did accumulate streams. That was found again as a full-log deadlock in 4 of 150,000 seeds, and fixed by dropping those streams. |
| A power-off of the damaged machine is exempt from P3 | 2, of about 400 with such a power-off | Weaker, but justified: in seeds 410 and 2566 the "last home" was on a failed disk. No node, damaged or not, powered off while a stream named it. |
| A home on the damaged machine counts as powered | None beyond those two | Weaker; no hidden bug found. |
| A reset is exempt until the node has served for 1 s | 0 | Weaker. The race is real, and a BMC command cannot be conditional. Its effect is a crash, which the P1 and P2 checks still cover. |
| Every plan during a drain is observed | Not run | As strict: the volume really slept. Awake times also restart while there is no leader, so the last-home check is off for 10 s after an election. |
| The operator declares an awaited log member lost | Not run | Sound: only on the damaged machine, and only if the partner has restarted. It does not require that the volume is blocked, so it could also end an unrelated hang of such a stream. |
| The operator waits for its commands and restores again | Not run | Sound: a cap that commits late is a valid cap. |
| New faults, commands and drawn settings; later removal of a destroyed machine; no lost range | | Stricter. |

Two checks were added as a result: open streams span at most two epochs, and no stream names a node that
powers off, including the damaged one.

Two limits of the fault mix match limits of the product, which docs/concepts.md states: files are zeroed
only once in a seed, and no fault rolls back data sectors without their home table. The drawn repair delay
never has its default of 15 minutes.

## The shed reserve gate

`d42587c` relaxed the reserve check after a 600-server night had failed it in 2 of 720 samples. Its author
inferred the cause, an awake archive without a powered home, but had not observed it.

**The cause is confirmed, and the old check was wrong.** Servers are powered on 200 ms apart, so an archive
on several servers is awake before its last one has power. That run's event log has exactly two such
wake-ups across a sample, at 01:35:20 and 01:42:30. A temporary build of `4eb6c60` then sampled every 100 ms:

| `office-week` | Samples | Episodes without a powered home |
| --- | --- | --- |
| 600 servers, the same two hours and seed | 72,000 | 5, including those two. All were archives after a read miss, for 0.1 to 0.8 s. |
| 24 servers, 62 hours from Wednesday 17:00, seed 301 | 2.2 million | 0 |

**The replacement was weaker than it had to be.** It exempted every class, and its unit test expected `held`
for a standard volume whose only home was off. `914181c` exempts only archives. It also checks sleeping
volumes, which no gate did: their reads wait 70 s for a boot, within the limit of 90 s. With a policy mutated
to power off sleeping standard volumes, the check of `d42587c` reported no `holds_last_homes` in 12 hours, and
that of `914181c` reported it in 31% of the samples. Reports from builds between the two do not have this check.

### Volumes with some disks spinning

Since `e009414`, an idle volume is `sleeping` even if the stall budget keeps some of its disks spinning. That
is consistent with P3 and the shed reserve, which protect awake volumes: those with a spinning home of every
extent. It is wider than the starting design's `sleeping`, in which no home spins, and **the gate depends on
it**. In 3,710 samples of the 24-server run above:

| Also counted as awake | Samples without a reserve |
| --- | --- |
| Volumes read in the last 10 s (the gate) | 0 |
| Volumes read in the last 60 s | 1 |
| Sleeping volumes with a disk that the budget keeps spinning | 379 (10%), all at night |

The first 33 hours had none of the 379, so I first reported that the label made no difference.

## Other changes since `f61b5c7`

| Change | Verdict |
| --- | --- |
| `e009414` replaces the consolidation test | A different assertion: powered servers instead of spinning disks. The old one fails on the new policy, which starts from 8 spinning disks and moves nothing; the old policy went from 13 to 7 in 51 rounds of moves. So it was outdated, not wrong, and the new policy ends one disk worse there. The new test goes from 12 servers to 9, fails without consolidation, and still requires that moves stop. |
| `e009414` rewrites the stall budget tests | As strict: all five properties remain, and two are new. |
| `fa7d605`: unknown commit outcomes in 20 rounds of 3 creations | Stricter: 60 volumes instead of 20, batches included, with the same fault rate and assertions. Batching had left the old test too few transactions to hit its probe. |
| `fec8de9`: the polling test's calls come every 100 us instead of 30 us | Followed an intended change. `8c1986a` reverted both. |
| `6ba1809`, `f656560`, `82155b0`: scans, rewrite bursts and more drawn settings | Nothing was removed or exempted. Every seed's schedule changes, so regression seeds no longer replay their bugs. By their author's run, all nine mutations are still caught, `skip-read-barrier` in 7 seeds instead of 13. |

The fault simulation reaches the new paths unevenly. Of 400 seeds, 89 prefetch, 46 stripe, 2 discard a record
that waits for its predecessor, and 1 defers reclaim.

## Changes from `e25a49a` to `23f672a`

No file in `tests/faults/` changed, and no checker, limit or fault of the simulation. The mutation counts below are
their author's; this review confirmed only that every patch applies at `ff3ab48`.

| Change | Verdict |
| --- | --- |
| `b48d672` adds a writer that prolongs deferred reclaim | Stricter for that path. Its overwrites can hide a lost write in their own range. Together with the product changes, it alters the execution of 17 of the 83 regression seeds; all 83 pass at `ff3ab48`. |
| `trust-rolled-back-log` is caught in 1 of 1,000 seeds instead of 4 | No clear loss over 12,000 seeds (41 against 45), but `run.sh` has no margin at 1,000. |
| `956924c` adds three mutations, and lets a patch name a module's unit tests | The nine old patches still need a broken promise. Only the new `truncate-early-record` uses the weaker form, in which any failed test of the module counts, even one that fails without the patch. |
| The polling tests send a call every 20 us instead of 30 us | Follows the intended change of the threshold from 33 us to 25 us. Every old assertion remains, the case without advice is harder, and the advice is now checked. No test separates the two thresholds. |
| `05145f2`: the new hedging test pauses another node | Stricter: it first requires that new writes leave the slow pair, and keeps both assertions on the stall. |
| The manager fixture takes its volume ID from the record | No effect on existing tests. |

## Review of the round's changes, at `679e0ca`

A model that had written none of them compared the fault simulation and the mutations with `d4f34c0`, and the other tests with
`9e2bd77`. It found nine weakenings. None hid a bug, and each is undone as the reviewer proposed.

| Weakening | Now |
| --- | --- |
| The capped cold start used a reset delay of 1 s | A case with the default is back. The earlier limit of 40 s is not met, because the documented backoff takes 60 s; it is 100 s. |
| The partial write lost its paused node and its 20 s | The earlier test is back. |
| `RefusedTrimTakesNoSnapshotSpace` waited 1 ms | It does not. |
| Tenants accepted any fence token | Only after a forced deletion |
| Any unsearched disk of the damaged machine was declared destroyed | Only after an injected fault |
| `accept-loss` could give up an intact last home | Only changed storage |
| A placement on a failed disk was excused under a cap | It is not. |
| Two cases of a shed acted five minutes later | The earlier cases are back. |
| No test asserted a rare probe | `ReclaimNeedsNoLogSpace` does. |

Another model checked the remaining tests, and all changes up to `2d536cb`. It accepted the correction for stuck spin-ups, and undid
four more weakenings: the mutation `journal-only-on-manager`, two sequences of `test_takeover.py` across certificates, a capped cold start
with default settings that missed the deadlock, and the earlier crash in `NodesThatFailWhileReportsAreMissingMayHoldAStream`.

Two tests failed now and then. `test_replacement_of_an_unsearched_disk_does_not_complete` asserted before n01 had reported its search.
`test_disk_of_another_node_is_refused_and_unmodified` read a disk that the node could have stopped; a stopped disk gives that `EIO` every
time, and none after `sg_start`. Their assertions are unchanged.
The guest's kernel also panicked once on an `int3`, 3 s into its boot, probably through a race of QEMU's threads with its code patching.
Such a boot is now repeated, but only if pytest has not started.
