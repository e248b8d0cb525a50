# Fault tests on real processes

## Problem

The seeded simulation replaces sockets, files, etcd and TLS. The promises also have to hold on those, and
a test that only overwrites hot sectors can hide a lost write behind the next one.

## Choices

- `spindown stress` records and checks the history. Beside it, a cold volume is written once and read back
  after each fault. The cache is off, so every read reaches a disk.
- Repair is proved by destroying each home in turn: the final read can only come from rebuilt copies.
- No policy spreads one volume over 300 loggers. `benchmarks/log_loader` therefore writes the 150 streams
  through the loggers' RPCs, and the product's manager recovers them.

## What the runs found

| Run | Finding | Outcome |
| --- | --- | --- |
| Emergency, then an immediate power cut | The restarted controller resumed the emergency and the cluster stayed off. | An emergency now ends when the nodes' boot IDs have changed. |
| Six machines, one destroyed and replaced by a new one | 661,373 requests without a violation, but all writes stalled for 22 s. | Repeated with a longer outage, in the next row. |
| Six machines, one cut off for 100 s | Its homes pinned the 64 MiB logs, which filled in about 25 s. Repair waited for its 15-minute delay, longer than the 10-minute write timeout, so 24 writes failed. | Log pressure now starts the repair. The same outage then failed no request of those clients. |
| The leader's machine cut off | A volume stalled for 6.7 s: election 2.0 s, grace period 3.4 s, and 1.3 s until the gateway resumed. | A shorter grace period gave 5.0-6.8 s over three such faults, so no clear gain. The 3 s target holds only for a machine without the leader (2.0 s). |
| PostgreSQL, 10 cycles | All 18,904 committed transactions were present; `e2fsck` and `pg_amcheck` were clean. | |

## Wrong tests

- The empty-home test waited for a rebuild that was not needed. The watermarks had not been stored yet, so
  the logs still held everything. It now commits the watermarks first.
- The test of a failure under a cap assumed that a 4 GiB volume has two homes. It is striped over all nodes.
- `volume sleep` under `pgbench` timed out in one of nine cycles, because a read miss woke the volume at
  once. Pausing `pgbench` instead was a wrong guess: the timeout was a product bug. The test now does both;
  see [the review](test-review.md).
- The first regression test for the repair delay could pass without the fix, when the logs filled slowly
  enough. It now sets the delay to a day.

## Unexplained

In one PostgreSQL run on a heavily loaded host, `umount` twice took almost five minutes, once while no
spindown process was running. Ten further cycles with a stack sampler attached did not reproduce it.

## The time to recover a whole cluster

`benchmarks.recovery power-cut` rose from 11.2-11.7 s to 13.1-14.3 s on an 8-core machine. On a busy host with 32
cores it takes 12.3-12.6 s. The logs of one more run, of 12.6 s:

| Step | Seconds |
| --- | --- |
| Two etcd members verify their data and start | 0.6 |
| They elect a leader and begin a new term, which admits the third member | 0.8 |
| Controllers and nodes start, and managers are assigned | 0.3 |
| The log disks spin up | 10.0 |
| Loggers and managers recover | 0.4 |
| The benchmark opens 96 connections, one at a time | 0.5 |

The verification and the admission of etcd members were added between the first two measurements. They keep a
rolled-back member from voting, so they stay. Starting the other processes before the third member would save
about 0.25 s, and only for `cluster up`. I did not repeat the run on the 8-core machine.
