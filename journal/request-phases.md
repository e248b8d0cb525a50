# Measuring the phases of a request

## Problem

On 600 nodes a read took 2.6 times the limit and a write 2.5 times. The product measured only the time of a read at
its manager, so the causes had to be modelled.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| The duration of a hop | `Reply` stamps each response with its handling time, and the caller subtracts that from its call | Timestamps in messages need synchronized clocks. Hooks in the logger and the extent store would repeat one computation. |
| The path to the leader | Each heartbeat carries the new samples, and the leader keeps one sum | Cumulative histograms for each node grow with the cluster, and their sum falls at each boot. Histograms for each volume take about 10 KB each. |
| The histogram | 8 buckets for each octave, with interpolation. The simulated write p99 is within 1% of the exact one. | `LatencyHistogram` has 256 for each octave: too large for a heartbeat |
| The slow network | Each call draws one round trip, and each of its two messages takes half | Two independent draws do not add up to a log-normal round trip |

A lost heartbeat loses its samples. Links deliver in order, as TCP does, so a slow message delays its successors: with one
simulated gateway at the peak, the hop to the manager has a median of 1.25 ms instead of 1.

## Cost

A microbenchmark on a loaded host, three runs. No request records more than 10 samples.

| Work | Time | Share |
| --- | --- | --- |
| 10 samples and 10 clock reads | 0.34 to 0.36 µs | 1.3% of the 26 µs that the cheapest measured `passthrough` read took |
| The same after a flush of every histogram from the processor's caches | 2.1 µs | 0.3% of the 640 µs of a request at full size |
| Taking and merging one report | 1.0 to 1.2 µs | Once in 5 s for each node |

The encoding of the added fields is not included. A comparison of whole clusters could not resolve 2%: their CPU time
for a request varied by 50% between rounds on this host.

## Where the time goes

`simulate --workload office-week --nodes 12 --racks 3 --ignore-classes --seed 21 --start-hour 58 --hours 0.1`, with the
pipelined log writer, [colocated managers and the gateway's barrier](read-hops.md). Mean / p99 in ms. The disk phases and
the storage hop of a read count only the reads of a disk.

| Phase | Read | Read, slow network | Write | Write, slow network |
| --- | --- | --- | --- | --- |
| `total` | 3.82 / 17.0 | 5.88 / 19.2 | 5.33 / 13.6 | 8.19 / 17.1 |
| `gateway_queue`, `manager_queue` | 0 | 0 | 0 | 0 |
| `manager_hop` | 0.23 / 0.5 | 1.56 / 5.5 | 0.21 / 0.3 | 1.63 / 5.7 |
| `storage_hop` | 0.08 / 0.4 | 0.34 / 3.5 | 0.20 / 0.4 | 1.64 / 6.2 |
| `barrier` | 0 | 0.59 / 4.9 | | |
| `group_commit` | | | 4.92 / 13.1 | 4.92 / 11.7 |
| `disk_queue` | 0.86 / 11.1 | 0.92 / 11.7 | 0.45 / 1.4 | 0.44 / 1.3 |
| `disk_service` | 7.53 / 13.1 | 7.53 / 13.1 | 2.29 / 6.5 | 2.30 / 6.5 |

The p99 of a read is mostly one disk access, and the queue behind one other.
