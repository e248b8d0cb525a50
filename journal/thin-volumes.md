# Thin volumes

## Problem

Nineteen empty volumes of 500 GiB filled a cluster of 18.6 TiB, and a deleted snapshot kept 128 GiB reserved. A provider sells more than it
owns. But an acknowledged write that no home has space for stays in the logs for good, and then blocks other volumes. So the refusal must
come before the log, while the homes may be asleep or powered off.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| The unit | Chunks within a home, 64 MiB on a disk of 900 GB | Runs that are placed at their first write need no change of the extent store. But a file system touches every run of 27 GB at once, and runs of 1 GiB would be 2.4 million at full size. Extents of 4 MiB need 5 MB of mapping for each disk; its home list has 2.3 MB. |
| Who reserves | The leader, in the `VolumeRecord` | The disks, as [first planned](homes-hold-extents.md#later-uses): a first write would then wait for a spin-up or a boot, which no write does now. |
| What is reserved | A size for each run, which the manager spends on any chunks | A set of chunks would cost each first write a round through the leader and etcd. |
| Which chunks are used | A bitmap in the `VolumeState` | The allocation map forgets a trimmed range before the homes do, and it becomes coarse. |
| Where a write waits | Before the write queue | In it, a waiting write would delay the trims that free its space. |
| A run's weight in placement | A disk is full when its reservations and a margin reach its capacity, or its runs reach the ratio | Counting only reservations puts many empty terabytes on one disk. Counting each run as the larger of its reservation and its length divided by the ratio overstates a disk with full and empty runs: by half at a ratio of 2, so repairs would not fit. |

The accounting is not part of P1 or P2. If it errs, a reclaim fails and its records stay logged. That permits the exceptions in
`docs/design/protocol.md`, such as a revert that does not wait for a reservation.

`policy.overcommit_ratio` is 1 by default, because thin volumes add two ways to fail: a full cluster refuses writes, and a growing volume needs the leader.

## Results

**Writes.** Four servers with two simulated `sas-10k` disks, real processes on two cores of a loaded host, a volume of 100 GiB, `qemu-img bench`, three
alternating runs.

| | Ratio 1 | Ratio 2 |
| --- | --- | --- |
| 400 sequential writes of 1 MiB, depth 8 | 2.96, 2.16, 2.20 s | 2.29, 2.36, 2.17 s |
| 100 writes of 4 KiB at depth 1, each to a new chunk | 0.61, 0.62, 0.61 s | 0.83, 0.88, 0.84 s |
| Slow writes with the cause `reservation` | 0 | 6, 6, 5, of about 35 ms |
| Reserved directly afterwards, for 6.7 GiB of used chunks | 100 GiB | 9.7, 9.3, 9.3 GiB |

A reservation takes two plans and an etcd commit, so it is slower in a large cluster. That was not measured.

**Energy.** The simulator cannot run thin volumes, so this is a proxy. Half-empty thin volumes at a ratio of 2 are placed like the same volumes on disks of
twice the capacity. `simulate --model flow --workload provider-week --nodes 12 --racks 3 --flow-step 60 --set disk.log_capacity=41G`, with the same
volumes and requests, seeds 4501 to 4503, at "Keep a latency history of each volume". No gate failed.

| `disk.capacity` | Disk kWh | Cluster kWh |
| --- | --- | --- |
| 838G: every volume reserves its size | 64.1, 61.8, 62.5 | 202.9, 198.2, 199.1 |
| 1635G: it reserves half | 45.3, 45.4, 45.0 | 143.0, 143.3, 142.0 |

Packing the written data thus saves 26 to 29% of the remaining disk energy. That is an upper estimate: it omits the margin and the spare chunks, and
the larger disk has shorter seeks over the same data.

## What failed

- The first planner of moves off a filling disk took its candidates from the `VolumeState`. The policy's copy omits the runs of a volume without a move, so it
  found none. The comparison with the full plan showed that in 3 of 700 fault seeds.
- With runs of two chunks, the spare chunk was half of an empty volume. A thin run now has at least 16.
- A home first inspected at most 512 KiB of written units for zeros, so a chunk with more stayed mapped after its release. A model reviewer found that.
- The trim of a snapshot store started only at a recovery, and so not after a volume's first snapshot.
- A returning home still maps the chunks that were trimmed in its absence, and its copy goes in offset order. On a full disk it could therefore
  never catch up. After a lack of space, its next pass now first zeroes every unused chunk that it does not hold. Zeroing once at its return
  would miss a trim during the copy, and zeroing in every pass would add a request to each repair.

## Not done

- A trim under a snapshot returns nothing, because snapshots share the allocation map. With a daily snapshot, space therefore only grows. The
  next step is an allocation map that is separate from the snapshots', and a reservation for each revert.
- A clone is still a full copy of the written data, and reserves its whole size until that ends.
- The simulator's volumes are preallocated, so it runs no thin volume.
