# Where the time goes at full size

## Release 0.3.0

One run of `benchmarks.office_peak` with TLS and default settings: 600 real nodes on 100 machines of 4 cores, 2,400 volumes, 92,000 requests/s,
clients on any host, sizes at 1/16. The network's round trip was 2.7 ms at p50 and 20 ms at p99. The limit is one such round trip, plus one access of an
idle disk for the 37% of the reads that need a home, or part of a rotation for a write.

| Milliseconds | Read p50 | Read p99 | Write p50 | Write p99 |
| --- | --- | --- | --- | --- |
| Measured | 11.6 | 78 | 19.3 | 96 |
| Limit | 4.4 | 25 | 7.6 | 32 |
| Ratio | 2.6 | 3.1 | 2.5 | 3.0 |

| Phase, seconds | 50% | 90% | All | Busy part |
| --- | --- | --- | --- | --- |
| Create the volumes | 26 | 55 | 63 | The leader's thread, and 1.7 cores of etcd |
| Grant them | 30 | 56 | 62 | The leader's thread, and 2.6 cores of etcd |
| Shed 30% | 4 | 4 | 13 | Unexplained |

Of 400 cores, nodes used 44, gateways 15, clients 32 and the network tunnel 95; 202 were idle, and 5% of the disks were active. The machines
waited for round trips. Six hosts that were short of CPU time caused 41% of the slow reads, because all managers ran on 59 nodes.

## What that table selected for 0.4.0

| Finding | Change | Its own measurements |
| --- | --- | --- |
| Reads wait for extra hops | Managers beside their data; the gateway runs the barrier | [read-hops.md](read-hops.md) |
| Writes lose rotations | Three group commits in flight | [pipelined-group-commit.md](pipelined-group-commit.md) |
| No phase of a request was measured | Histograms in the product | [request-phases.md](request-phases.md) |
| etcd is busy at any load, and its overload causes failovers | Batching; slowness is no fault | [metadata-batching.md](metadata-batching.md), [overload-is-no-fault.md](overload-is-no-fault.md) |
| The leader's thread limits commands | A policy thread, and locks for single volumes | [leader-at-scale.md](leader-at-scale.md) |

## Questions that need many machines

One host of 32 cores cannot send 135,000 requests/s through 600 nodes, and has no network.

1. Do 30,000 volumes attach at once, and stay served through the loss of a machine, a leader change and a shed? What breaks first?
2. What is the ratio of the latency to the limit, and which phase holds the excess?
3. What do the leader and etcd cost with 600 nodes and 99 gateways, and at what load does the cluster saturate?

The smallest cluster that answers them is that of the run above, with three control hosts. Seven machines first check the scripts.
