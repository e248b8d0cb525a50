# A busy leader keeps its term

## Problem

With 600 nodes and 30,000 volumes, the first full-size run of 0.4.0 had six elections without a fault, and no run on one host had shown one.
A standby takes over after a second without a renewal or an answer to its probe, and both came from the leader's event loop.

| Stall | Length | Evidence |
| --- | --- | --- |
| A new leader accepts 700 TLS connections and opens 600 to the BMCs | 5 to 6 s | Every timer of 3 s fired in one millisecond. OpenSSL had 45% of the takeover's CPU time. |
| `status` makes all nodes send a full report at once | Over 1 s | The term ended 2 s after the command began, which then took 21 s |
| The load starts | Over 1 s | Cause not profiled |

Each stall of the first kind deposed the new leader in turn, until the backoff against short terms let one survive. One election thus became two,
and commands failed for 17 s. The earlier runs missed it because a cluster on one host has no TLS by default.

## Options

| Option | Verdict |
| --- | --- |
| A longer silence timeout | It must exceed the longest stall, which grows with the cluster and the host's load, and every real failover would pay it |
| Fire timers between batches of input | The failure detector would time out nodes whose heartbeats are still unread. Input must precede timers. |
| Shorten each stall | Needed for the latency of commands, and done for handshakes and reports. It cannot cover a host whose CPU is stolen for a second. |
| Renew from a second thread (chosen) | The term depends on no work of the loop |

The thread commits exactly the transaction that the loop would commit, with the comparisons of `HistoryGuard`. Without those, its renewals could
raise the renewal revision of a rolled-back store above the position that the nodes remember, and hide the rollback. It acts only while the loop is
late, and for at most five election timeouts, so a hung leader is replaced after 11 s instead of 1. A paused or killed process stops both threads, and fails over as before.
The loop's own view of its term is unchanged, so a leader still powers nothing off right after a stall.

The fault simulation has no such thread. To it, the thread's commit equals a renewal whose response was lost, which seeds already cover.

In the [second full-size run](time-at-full-size.md#second-run) it covered two stalls of 1 s, and no election happened without a fault.

## Handshakes

Daemons run each step of a handshake on a worker, with a duplicate of the socket, so that a cancellation can close the original. A controller has four workers.
OpenSSL also built the local certificate chain again in each handshake, and sent the root; the chain is now built once.
