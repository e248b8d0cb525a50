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

If a partition delays the old connection's close too, the gateway cannot tell it from a parallel
connection of a multi-connection client. A generation for each connection would close that gap, but
would break `nbdcopy` and every other client of `NBD_FLAG_CAN_MULTI_CONN`.
