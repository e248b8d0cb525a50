# Review of fault tests that were changed after they failed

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

Two limits of the fault mix match limits of the product, which docs/guarantees.md states: files are zeroed
only once in a seed, and no fault rolls back data sectors without their home table. The drawn repair delay
never has its default of 15 minutes.
