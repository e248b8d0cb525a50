# Failover of a manager together with the leading controller

## Problem

I/O must resume within 3 s after any one machine fails. It took 5.0 to 6.8 s when that machine held a
manager, the leading controller and an etcd member, because five timeouts ran one after another.

| Step | Before | Now |
| --- | --- | --- |
| etcd elects a leader | 1 to 2 s | 0.5 to 1 s |
| A client leaves a silent member | Read 1 s, transaction 6 s | A read is hedged after 0.2 s. A transaction is abandoned when a probe finds a new term or member. |
| A standby takes over | 2 s, restarted by any etcd error | 1 s without an answer to direct probes, during etcd's election |
| The new leader gives up on a silent node | 2.75 s | 0.44 s after the last answer, if most nodes answered |
| The gateway reads the route again | 1 s after one slow read | Only after two slow reads |

These are the configured times. The changes were measured only together. Six 2-core virtual machines with
TLS, ten pauses of the machine that led both the controllers and etcd and managed two volumes: the slowest
request took 1.52 to 2.03 s, median 1.82 s.

Keeping managers off the leader's machine was rejected without a measurement. It needs a notion of a machine
that one host lacks, empties caches at every election, and fails under a cap of two or three servers.

## What was wrong at first

- The silence was counted from the read that saw the last renewal. After etcd's election that read is a
  second late. It now counts from the read before.
- That made a standby depose a healthy leader after its own partition, in 3 of 5 partitions. A gap of
  over 2 s between reads now restarts the count.
- With three controllers, the second standby counted the old leader's silence against the new one, and
  deposed it within 0.5 s in 4 of those 10 runs.
- With 600 nodes on a host at a load average of 60 to 125, two controllers deposed each other 9 times in
  45 s: the start of a term stalled the event loop for longer than the probe's timeout. A short term now
  doubles the timeouts, up to eight times.
- On overloaded hosts, a node that had been marked failed got its managers back within a second and failed
  again, 43 epochs in 5 minutes. It now gets no voluntary handover for 2 minutes.
