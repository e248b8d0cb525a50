# Energy figures of release 0.1.0

These were measured on the disk model of 0.1.0, which gave checksum I/O and the spin-ups of a boot away; see
[the device layer](device-layer.md). They are the baseline for the same runs on the strict model.

Every figure is from [the simulator](../docs/evaluation/simulator.md): virtual time, one cluster, every read checked. Unless
stated, disks are `sas-10k`, settings are the defaults and the commit is `504fc98`. No run had a stale or
failed read, a lost or refused write, or an unsafe power-off. [Replay on real processes](../docs/evaluation/workloads.md) agrees on
energy, and its read p99 is 1 to 3.3 ms higher.

A saving is relative to `always-on` on the same requests, and includes spin-ups and the final reclaim.
It counts only if [every gate](../docs/evaluation/simulator.md#gates) holds. The gate for the shed reserve allows it to be
missing in 0.1% of the samples. An idle volume counts as sleeping even if the stall budget keeps some of its
disks spinning, or all of them before its first read, so the reserve may hold its last powered home. Counting
such volumes as awake failed 10% of the samples of a 62-hour run.

## A week on 24 servers

`adaptive` on the synthetic `office-week`, with nothing learned in advance, on seeds that were not used
in tuning.

```sh
spindown simulate --workload office-week --seed 301 --compare always-on
```

| Seed | 301 | 302 | 303 | 304 | 305 |
| --- | --- | --- | --- | --- | --- |
| Disk energy, kWh | 69.3 | 73.0 | 71.1 | 75.9 | 77.2 |
| Disk saving, % | 69.3 | 67.6 | 68.4 | 66.3 | 65.8 |
| Cluster energy, kWh | 257.8 | 267.6 | 261.1 | 280.7 | 279.6 |
| Cluster saving, % | 57.6 | 56.0 | 57.1 | 53.9 | 54.0 |
| Read p99, ms | 15.5 | 15.7 | 15.4 | 15.9 | 15.2 |
| Read p99.9, ms | 22.9 | 23.0 | 22.8 | 23.4 | 22.1 |
| Reads over 1 s | 16,589 | 18,740 | 22,189 | 17,864 | 17,510 |
| Longest read, s | 70.5 | 70.4 | 70.4 | 70.6 | 70.5 |
| Volumes that miss the target, % | 19 | 18 | 19 | 18 | 17 |
| Violated windows | 0 of 672 | 0 of 672 | 2 of 672 | 0 of 672 | 0 of 672 |
| Write p99, ms | 22.9 | 24.5 | 24.4 | 21.2 | 23.2 |
| Most start/stop cycles a day | 11.1 | 11.1 | 11.1 | 11.1 | 11.1 |
| Shed reserve held, % | 99.96 | 99.95 | 100.00 | 99.95 | 99.99 |
| Held only by a spare, % | 0.04 | 0.05 | 0.00 | 0.05 | 0.01 |
| Every gate holds | Yes | Yes | Yes | Yes | Yes |
| Disk saving of [an oracle](power-policy.md#what-each-mechanism-gains), % | 75.4 | 75.1 | 74.7 | 73.0 | 73.3 |

The target applies to the cluster's reads as a whole: an archive misses it on nearly every read. These
runs are from `ff3ab48`, and their baselines from `e25a49a`.

The saving depends on the reads at night, which set the stall budget. Seed 402 has only 12 a second. Its
week takes 90.4 kWh and saves 59.9%, with a read p99 of 15.2 ms, and holds every gate.

Seed 301 with one change each. The run on `nearline-7200` and the baselines of both other profiles are from
`4761c54`.

| Change | Boot in 10 s | Boot in 150 s | `sas-15k` | `nearline-7200` | No shed reserve |
| --- | --- | --- | --- | --- | --- |
| Disk energy, kWh | 68.8 | 69.9 | 139.8 | 82.1 | 60.4 |
| Disk saving, % | 69.4 | 69.0 | 76.0 | 70.6 | 73.2 |
| Cluster energy, kWh | 256.5 | 260.6 | 328.4 | 225.7 | 217.4 |
| Cluster saving, % | 57.8 | 57.2 | 66.0 | 65.9 | 64.3 |
| Read p99, ms | 15.5 | 15.2 | 12.9 | 26.4 | 14.8 |
| Read p99.9, ms | 23.0 | 22.3 | 19.1 | 53.6 | 21.7 |
| Reads over 1 s | 17,795 | 16,411 | 18,301 | 1,565 | 16,042 |
| Longest read, s | 21.0 | 160.5 | 70.6 | 70.6 | 70.6 |
| Volumes that miss the target, % | 19 | 19 | 19 | 99 | 19 |
| Violated windows | 0 of 672 | 0 of 672 | 0 of 672 | 670 of 672 | 0 of 672 |
| Write p99, ms | 23.5 | 23.4 | 16.4 | 63.8 | 22.5 |
| Most start/stop cycles a day | 11.1 | 11.1 | 11.1 | 6.1 | 11.1 |
| Shed reserve held, % | 99.97 | 99.96 | 99.98 | 100.00 | 0.09 |
| Held only by a spare, % | 0.03 | 0.04 | 0.02 | 0.00 | 0.00 |
| Every gate holds | Yes | Yes | Yes | No | No |

A 7,200 rpm disk needs up to 25 ms for one uncached read. With it, `always-on` violates 369 of 672 windows.

The shed reserve costs 8.9 kWh. Confining it to solar hours (`policy.shed_reserve_start_hour` and
`_end_hour`) recovers part of that.

## The four policies

The week of seed 302 on 24 servers (`--compare all`). `idle-timeout` is from `f61b5c7`.

| Policy | `always-on` | `idle-timeout` | `offload` | `adaptive` |
| --- | --- | --- | --- | --- |
| Disk energy, kWh | 225.4 | 173.3 | 145.5 | 73.0 |
| Disk saving, % | 0.0 | 23.1 | 35.4 | 67.6 |
| Cluster energy, kWh | 608.4 | 556.4 | 528.6 | 267.6 |
| Cluster saving, % | 0.0 | 8.6 | 13.1 | 56.0 |
| Read p99, ms | 12.8 | 15.8 | 13.8 | 15.7 |
| Read p99.9, ms | 16.4 | 22.5 | 17.8 | 23.0 |
| Reads over 1 s | 0 | 12,082 | 26,899 | 18,740 |
| Longest read, s | 0.3 | 13.5 | 13.5 | 70.4 |
| Volumes that miss the target, % | 0 | 19 | 18 | 18 |
| Violated windows | 0 of 672 | 0 of 672 | 0 of 672 | 0 of 672 |
| Write p99, ms | 26.1 | 30.5 | 25.4 | 24.5 |
| Most start/stop cycles a day | 0.0 | 213.0 | 12.4 | 11.1 |
| Shed reserve held, % | 100.00 | 0.00 | 98.87 | 99.95 |
| Held only by a spare, % | 0.00 | 0.00 | 0.00 | 0.05 |
| Every gate holds | Yes | No | No | Yes |

A Wednesday on 6 servers: `--nodes 6 --hours 24 --seed 301`, at `084ae3c`.

| Policy | `always-on` | `idle-timeout` | `offload` | `adaptive` |
| --- | --- | --- | --- | --- |
| Disk energy, kWh | 8.13 | 6.12 | 5.48 | 4.47 |
| Disk saving, % | 0.0 | 24.7 | 32.5 | 45.0 |
| Read p99, ms | 13.0 | 19.9 | 13.9 | 15.2 |
| Reads over 1 s | 0 | 1,138 | 2,848 | 187 |
| Violated windows | 0 of 96 | 12 of 96 | 7 of 96 | 1 of 96 |
| Write p99, ms | 13.8 | 39.8 | 14.0 | 13.9 |
| Most start/stop cycles a day | 0.0 | 213.0 | 11.0 | 9.0 |
| Every gate holds | Yes | No | No | No |

Small clusters save less. Three servers host the logs, two more are the shed reserve, and few reads at
night allow few stalls. The first night has no forecast, so a nightly job can violate a window.

## Larger clusters

100 servers on `office-week`, from nothing learned. The saving covers the whole run, and is relative to idle
disks, which draw slightly less than `always-on`. These runs are mostly nights and weekends.

| Period | Seed | Disk saving, % | Read p99, ms | Write p99, ms | Violated windows, first day | Afterwards | Most slow reads in those, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Sunday 00:00 to Monday 10:00 | 301 | 74.4 | 15.8 | 20.3 | 2 of 96 | 0 of 40 | 0.41 |
| The same | 302 | 75.7 | 16.3 | 20.4 | 0 of 96 | 0 of 40 | 0.50 |
| The same | 303 | 76.0 | 15.7 | 18.4 | 1 of 96 | 0 of 40 | 0.32 |
| Friday 17:00 to Monday 09:00 | 304 | 75.6 | 15.1 | 20.4 | 0 of 96 | 0 of 160 | 0.57 |

600 servers on seed 201, against `always-on` at `d47b278`. Each slice starts with nothing learned and keeps
every server on for 10 minutes. The slices are too short for a limit on daily start/stop cycles.

| Slice | Disk saving, % | In its last third | Read p99, ms | Write p99, ms | Violated windows | Failed gates |
| --- | --- | --- | --- | --- | --- | --- |
| 01:00 to 03:00 | 67.6 | 78.0 | 13.2 | 22.7 | 0 of 8 | `max_disk_cycles_per_day` |
| 10:00 to 10:30 | 41.5 | 56.1 | 16.1 | 25.0 | 0 of 2 | `max_disk_cycles_per_day` |

[Scale](../docs/evaluation/scale.md) has the latency of 600 real nodes.

## Morning surge

`--workload morning-surge --nodes 600`, in which 200 volumes wake. Stalled reads are included.

| Seed, policy | 201, `adaptive` | 201, `offload` | 202, `adaptive` | 301, `adaptive` |
| --- | --- | --- | --- | --- |
| Disk energy, kWh | 13.08 | 15.87 | 13.39 | 13.28 |
| Read p99, ms | 15.1 | 18.3 | 15.5 | 14.9 |
| Read p99.9, ms | 20.3 | 448.8 | 21.8 | 19.7 |
| Reads over 1 s | 956 | 43,450 | 1,912 | 857 |
| Longest read, s | 10.0 | 11.9 | 10.0 | 10.0 |
| Violated windows | 0 of 2 | 0 of 2 | 0 of 2 | 0 of 2 |
| Write p99, ms | 27.6 | 26.6 | 31.0 | 25.4 |
| Shed reserve held, % | 97.78 | 88.33 | 97.78 | 97.78 |

Under `adaptive` the shed reserve is missing for the first 40 s, while the full logs overflow into it. Like the
slices above, these runs fail the start/stop gate, and seed 202 also exceeds a write p99 of 30 ms.

## Workloads that break the policy's assumptions

They were written without knowledge of the policy, and it was not tuned on them. 96 hours on 24 servers,
seed 301. The first two baselines are from `1450916`.

| [Workload](../docs/evaluation/workloads.md) | Disk saving, % | Read p99, ms | Violated windows | Under `always-on` | Failed gates |
| --- | --- | --- | --- | --- | --- |
| `night-pollers` | 61.1 | 15.1 | 0 of 384 | 0 | None |
| `moving-hot-set` | 60.0 | 15.5 | 1 of 384 | 0 | None |
| `shifting-schedule` | 62.7 | 15.0 | 0 of 384 | 0 | None |

## Public traces

Five MSR Cambridge traces (Narayanan, Donnelly and Rowstron, "Write Off-Loading", FAST 2008; SNIA IOTTA)
together: `rsrch_0`, `rsrch_1`, `wdev_1`, `wdev_2` and the first 100,000 requests of `web_0`. They span
168 hours. `--trace FILE... --nodes 6 --disks-per-node 2 --set disk.capacity=64G --compare all`, at
`084ae3c`.

| Policy | `always-on` | `idle-timeout` | `offload` | `adaptive` |
| --- | --- | --- | --- | --- |
| Disk energy, kWh | 9.28 | 5.03 | 5.82 | 6.00 |
| Disk saving, % | 0.0 | 45.8 | 37.3 | 35.4 |
| Read p99, ms | 16.6 | 20.8 | 8,322 | 19.1 |
| Reads over 1 s | 0 | 61 | 2,574 | 0 |
| Violated windows | 1 of 27 | 4 of 27 | 10 of 27 | 4 of 27 |
| Write p99, ms | 29.8 | 36.6 | 30.4 | 30.7 |
| Most start/stop cycles a day | 0.0 | 17.0 | 17.4 | 8.9 |
| Every gate holds | No | No | No | No |

These traces go from idle to over 100 reads/s within seconds, so every policy violates a window by
queueing. The rules for second homes and spreading were tuned on them.

## Comparison with the FAST 2008 paper

Disk saving in percent with `--disk-profile sas-15k`, which approximates the paper's disk.

| | Paper | The traces above | `office-week`, 24 hours, 6 servers |
| --- | --- | --- | --- |
| Spin-down alone (`idle-timeout`) | 28-36 | 63.8 | 39.2 |
| Off-loading (`offload`) | 45-60 | 51.9 | 46.1 |

Spin-down alone saves more here because each disk sleeps by itself, while the paper spins down whole
RAID volumes. Empty disks and the cold parts of a volume sleep, and these five traces are quiet.
Off-loading keeps four log disks spinning, so that any failure leaves a pair. That is a third of the
trace cluster, which is why `offload` saves less than `idle-timeout` there.
