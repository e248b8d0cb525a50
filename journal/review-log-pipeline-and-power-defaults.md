# Review of the pipelined log, emergency renewals and safer recovery defaults

A model that did not write these changes read their code against P1 to P4, and tested them on real processes. It found no lost write
and no wrong read. It found three faults of availability and power, which are fixed.

## Pipelined log

Keeping an intact group behind a torn one preserves P1 and P2. By reading:

| Case | Why it holds |
| --- | --- |
| Gaps on one or both members | A manager counts only the prefix that both members hold as committed, and re-logs each readable record behind it. A recovered stream accepts no append. |
| A second crash | The first scan covers the whole reservation, and the head moves behind the last trailer, so no later write completes an omitted record. A file is synced when it is opened. |
| Segment switch and reuse | A switch waits for all groups, and a new segment has a new nonce. |
| Table writes | One task writes tables. A table beside groups in flight repeats their reservation. |
| A failed write or sync | A file has one sync at a time, its failure is permanent, and acknowledgements stop at the first failed group. |
| A split io_uring chain | The whole batch is repeated unless it reported an error. |

Failed syncs and split submissions were not injected into a running cluster.

Power cuts under load: 4 nodes with 2 `sas-10k` disks, 64 MiB logs, no cache, 300 s in real time on a saturated host. `spindown stress` ran 24 clients
on each of two volumes. Two more clients kept 12 writes of up to 1 MiB in flight, and compared their whole volume after each
reconnection. Every 1 to 3 s the power of a logger, a pair, a pair and its manager, or the cluster was cut, the last also twice in a row.

| | Faults | Reads and writes of `stress` | Failed | Other acknowledged writes | Volume comparisons | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Without TLS | 46 | 83,992 | 1,440 | 6,516 (1.8 GB) | 85 | 0 |
| With TLS | 51 | 89,129 | 1,488 | 6,490 (1.9 GB) | 82 | 0 |

A cut of the cluster also kills the gateway, so the runs permitted failed requests.

## Emergencies and cold starts

| Experiment | Result |
| --- | --- |
| Pause etcd, declare an emergency, restart every controller | No server booted. |
| The same, with the restart before the command's reply | **Every server booted**: the command failed at its deadline and left no renewing process. It now renews if an attempt may have reached a leader. Renewing after every failure was rejected, because a command against a stopped cluster would shut that down at its start. |
| A paused renewing process resumes after a restore and a full restart | It exits. |
| The same, for an emergency that was never stored, and a restore by another source | **The serving cluster shut down**: the order of requests lacked the sender. The leader now compares the age of the request with the restores of its term. That needs no synchronized clocks, and does not survive another failover. |
| An emergency that was never stored, then `cluster up` without a restore | The renewal shuts the cluster down, and the error names `power restore`. Kept and documented: the sender still reports an outage. |
| No controller for longer than a hold time of 5 s | No server booted. |
| A cold start in which the only running server of a rack is dead, and the rest of that rack is off | **The cluster waited for an operator** after the loss of one machine: any node of the rack would have sufficed, but none was booted. The leader now boots one. |

The one-time waiver was only read, and run in its existing tests.

## `--allow-single-copy`

Eight clusters of 3 to 6 nodes, with and without racks and with two or three replicas, each lost two nodes, which in four cases were a
whole rack. Five needed no consent and kept two copies. In the other three, the estimate named exactly the volumes that then had fewer.
With two replicas it also equalled `unplaced_bytes`.

## `backup verify`

In 23 cases of bad arguments, permissions and damaged files it neither crashed nor hung, and it works on a read-only directory. Three limits remain:

- A deleted newest backup is not reported, although its checksum file remains.
- A file that the user may not read is listed as `damaged`, with the cause.
- A checksum file that has lost its newline is rewritten empty.

## Changed tests

| Change | As strict? |
| --- | --- |
| Five mutation patches follow moved code | Yes |
| `run.sh` also accepts violations named `overload` and `plan` | Slightly weaker: any mutation may now be caught by those checks instead of a promise |
| `manager.stream_abandoned` must now be reached; two expected failures now pass | Stricter |
| The gates skip absent fields for the flow model, and a baseline can excuse the new gate for volumes | Yes for every earlier gate of the request-level model |
| Simulated operators always allow a single copy | Yes: that was the behaviour before |
| They remove a destroyed rack that a cold start awaits | Weaker by design: that wait is the new behaviour |
| The status checker takes a newer layout from the manager's report | Slightly weaker: until the leader reads that layout, both sides have one source |
| Simulated tenants take the fence token from the record | Yes, since a later commit again reports a name that is fenced without cause |
