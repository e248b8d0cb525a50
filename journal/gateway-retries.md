# Gateway retries and write ordering

## Problem

A read may wait 77 s for a shutdown, a boot and a spin-up, yet I/O must resume within 3 s of a
manager's pause. No single request timeout satisfies both. The simulator also sends 800 million
requests through this code, so a timer for each request costs too much.

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| A 2 s timeout, then resend | A manager executes each duplicate of a read: five for each read in a spin-up, which also distorts the stall counts of the policy. |
| Ping the manager while a request is overdue | Detects the failure, but does not name the new manager. etcd must be read anyway. |
| One watchdog that rereads the epoch of volumes with a request older than 500 ms, and interrupts their attempts when it changes | Chosen. Attempt timeouts (20 s for reads, 2.5 s for deduplicated writes) only cover lost messages. |

Longest request under `spindown stress` on 8 real node processes with `passthrough` disks, one run
each on a busy host: 0.85 s with the manager killed, 1.71 s with it paused, and no client error. The
client's own functions took about 2% of the samples in a profile of `simulate`.

## Load on etcd

On 600 real nodes, 2,400 overdue volumes each asked for five reads a second, which starved the attachment
commits that they were waiting for. A backoff by the request's age was rejected by reasoning: a volume
with one read that waits for a boot would notice a failover up to 2 s late. The interval is instead 16
times the latency of the last read, at most 1 s, so it grows only when etcd is slow. A unit test covers it;
its effect on 600 nodes was not measured.

## A read behind a write that waits for `accept-loss`

With both members of a log pair destroyed under load, a read that overlapped a write in progress got no
reply within 60 s. Only the last option was built.

| Option | Result |
| --- | --- |
| Fail the write | Writes are documented to wait, and an earlier attempt could still take effect. |
| Send every delayed read after a timeout | Adds reads while full logs already delay the writes. |
| Send the delayed reads when a write is retried after `kIoError`, and discard all results but `kIoError` | Chosen. It costs no message without a loss, and returns no data early. |

## Wrong guesses

To save an etcd write, a new connection first skipped the takeover if its gateway already held the
volume. The fault simulation reported a replayed write in about 1 seed of 1,000. Gateway A holds
generation 2. A client connects to B, which notes 2 and pauses with a write unread. The client returns
to A and writes, still under 2. B resumes, swaps 2 for 3, and overwrites the newer data. Now the first
write of every connection increments the generation. Writes of the gateway's other connections that
this rejects are resent under the new generation.

The first version also relied on the attachment generation and the overlap delay alone to keep an old
write from landing after a new one. Review found a gap: a client that reconnects to the same paused
gateway gets the same generation, and its old writes are still unread in the old socket, so the
overlap delay does not know them. With enough of them, the new connection's first write is read
first. Now each new connection closes the volume's connections whose peer has closed (`POLLRDHUP`).

## A delayed write whose close is delayed too

If a partition also delays the old connection's close, its write looks like one of a parallel connection.
`test_delayed_write_of_unreachable_client_does_not_follow_a_reconnection` read the old data.

| Option | Result |
| --- | --- |
| The newest writer closes the older connections | Exact, but breaks `nbdcopy` and every other multi-connection client. Kept as `gateway.multi_conn=false`, for TCP proxies. |
| The same, except for connections that opened before the first write | Rejected by reasoning: it misses a delayed first write, and a client that reopens one of its connections loses the others. |
| A TCP keepalive | Rejected by reasoning: a closed socket that still has unsent data answers it. |
| Send data and await its ACK (chosen) | A closed socket answers data with a reset. |

NBD has no unsolicited message, but a waiting write guarantees a later reply, and all replies start with
the same magic number if successes are structured too. The probe sends that number early. The write
is registered before the probe, so a connection that opens during the probe is ordered after it.
