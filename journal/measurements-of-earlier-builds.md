# Measurements of earlier builds

The manual had these figures until it was limited to the current code. They are baselines for a repetition; the manual lists
[the benchmarks](../docs/evaluation/benchmarks.md).

## Failover, recovery and separate machines

Real processes on one virtual machine with 8 AMD EPYC cores, `sas-10k` disks, real time and synthetic
load. Run `make test` once to build the programs, and then each benchmark as
`PYTHONPATH=tests /usr/bin/python3 -m benchmarks.NAME`.

### Failover

`benchmarks.failover`: 8 nodes under `always-on`, no cache, one volume at 150 checked requests/s. Each
cell is the median and range of three runs. No request failed.

| Failed node | Fault | Slowest read, ms | Slowest write, ms |
| --- | --- | --- | --- |
| Manager | Kill | 857 (850-1,031) | 850 (840-1,033) |
| Manager | Pause | 2,054 (1,874-2,094) | 2,062 (1,878-2,095) |
| Manager | Power cut | 1,002 (782-1,049) | 959 (793-1,043) |
| Manager and leaders | Kill | 1,736 (1,499-2,107) | 1,724 (1,468-2,097) |
| Manager and leaders | Pause | 1,632 (1,570-1,828) | 1,631 (1,597-1,840) |
| Manager and leaders | Power cut | 1,619 (1,414-1,751) | 1,636 (1,431-1,728) |
| Logger | Kill | 32 (31-32) | 65 (63-71) |
| Logger | Pause | 511 (507-519) | 79 (76-80) |
| Logger | Power cut | 25 (23-28) | 62 (59-70) |
| Home | Kill | 29 (27-30) | 59 (57-63) |
| Home | Pause | 506 (506-508) | 77 (75-78) |
| Home | Power cut | 28 (26-43) | 57 (57-60) |

The leaders are the leading controller and the leading etcd member, which fail together with the node.
A node can have several roles. On one host a power cut resets the node's connections, so a silent
machine behaves like the rows for a pause. If the other home is in standby, reads also wait 10 s for it.

### Recovery

| Benchmark | Setup | Three runs |
| --- | --- | --- |
| `benchmarks.recovery map` | 1,000,000 ranges in 150 open streams on 300 loggers; the manager is killed | Rebuilt in 0.85-0.87 s. In the two runs that were not interrupted, the first read came 1.4-1.7 s after the kill, and no home spun up. |
| `benchmarks.recovery power-cut` | 24 nodes of 12 disks, 96 volumes under load, 28,000 logged ranges; on a shared host with 32 cores | Every volume serves 12.3-12.6 s after `cluster up` starts. That includes the start of etcd, one spin-up of 10 s and no server boot. |

### Separate machines

Six virtual machines with 2 cores each ran a node with TLS. Three of them also ran etcd
and a controller, and a seventh ran `spindown stress`. Logs had 64 MiB and `cluster.time_scale` was 10.
The network was tunnelled and its speed varies. One run of 420 s had five partitions (one of 100 s, one
one-way, one three against three), two power losses of all six machines that dropped unsynced writes, and
one machine that was replaced by an empty one. After the second power loss, another machine returned with
rolled-back node and etcd directories.

| Clients | Requests | Failed | Violations |
| --- | --- | --- | --- |
| Through a gateway on their own machine | 440,011 | 0 | 0 |
| Moving between three gateways, with a 5 s timeout | 144,141 | 57 | 0 |

| Fault | Slowest request |
| --- | --- |
| A machine with managers is cut off | 2.0-2.1 s |
| Three machines are cut off from the other three | 1.7 s |
| A machine is destroyed | 1.5 s |
| All six lose power for 5 s | 8.6-9.0 s |

In a second run, in real time under `always-on`, the machine with both leaders was paused ten times. In the
nine cases in which it also had managers, the slowest request took 1.6-2.1 s. No request failed.

## Caps and emergencies

### Reference workloads

Virtual time, one cluster, `sas-10k`, the policy `adaptive`, synthetic load:
`spindown simulate --workload NAME --seed N --json`. No run had a stale read, a lost or refused write, or an
unsafe power-off. A shutdown accounts for 7 s of each shed. The disk model is that of 0.1.0, at `ff3ab48`, or `41961b6` for
`long-cap` and 600 servers. At those commits a read failed after `manager.request_timeout_seconds`; the simulator now waits an hour.

| Run | Result |
| --- | --- |
| `solar-day`, 24 servers, seeds 1 to 3 | All 15 sheds took 7.3 s. Read p99 was at most 17.9 ms in the sheds without a fault. In one of them, 18 reads of a server that was off timed out |
| The sheds with a killed node | The longest reads waited 77 and 78 s on two seeds. On seed 2, 149 reads timed out |
| `long-cap`, 24 servers, seeds 1 and 2 | Never above its 8 machines, and no read failed. Reads waited at most 88 s after the failure, and 477 s for an exchange. Read p99 was at most 17.9 ms |
| `solar-day --racks 3`, seed 1, at `731211e` | All five sheds took 7.3 s, and no read failed |
| `long-cap --racks 3`, seed 301, at `731211e` | No read failed. Read p99 was 33.8 ms under the cap, and reads waited at most 77 s after the failure. The gates of violated windows and disk cycles fail |
| `power-cut`, 24 servers, seed 1 | Every volume served 75 s after power returned. 40 reads timed out in the outage |
| `power-cut-unwarned` | Every volume served after 301 s, which is 1 s after the destroyed server was removed. 16,802 reads timed out before that |
| A 30% shed of 600 servers at peak load | 350 to 245 powered servers, 54.2 to 41.2 kW, in 7.7 s |

The last run is `--workload office-week --nodes 600 --start-hour 58 --hours 0.21`, with the event
`690000000,power_cap_percent,30`.

### Sheds at random times

Virtual time, commit `f0c3aca`, `--events`: ten configurations of 6 to 24 servers with logs of `64M` and more,
two seeds each. The load was generated traces of 30 and 60 requests/s, or `office-week` at 1% and 3%. No
write was refused.

| Sheds | Count | Longest, s | With read p99 over 20 ms | Failed reads |
| --- | --- | --- | --- | --- |
| 30% for 10 to 25 minutes | 332 | 7.5 | 5 | 0 |
| 30% for up to 3 hours | 76 | 7.3 | 1 | 0 |
| 30%, with a kill or power cut of a node | 352 | 7.3 | 42 | 0 |
| 50% | 332 | 37.9 (three over 30, all to two machines) | 96 | 1,025 |

### Real processes

`make benchmark BENCHMARK=shed`: `power shed 30%` with 4 `sas-10k` disks, one volume and 50 checked requests/s for
each node. One run each, on one 32-core host; `always-on` ran on a busy one, with the `develop` build. No request failed.

| Policy | Node processes | Shed, s | Slowest read, ms | Slowest write, ms |
| --- | --- | --- | --- | --- |
| `adaptive` | 20 to 14 | 7.3 | 34 | 61 |
| `always-on` | 20 to 14 | 7.1 | 78 | 105 |
| `adaptive` | 100 to 70 | 7.4 | 59 | 69 |
| `always-on` | 100 to 70 | 7.5 | 46 | 101 |

## Fair shares

`make benchmark BENCHMARK=neighbours` runs each situation with the `sas-10k` model and synthetic load. The real processes ran
on one shared host with 32 cores; their ranges are of three runs.
The figures are from development builds no later than `17e66ca`.

| Situation | Time | Result |
| --- | --- | --- |
| A reader at depth 64 shares the disks | Real | Read p99 27.4 ms (26.9-27.7); class `latency` 22.7 ms (22.7-22.9) |
| Another volume is imported at 145 MiB/s (112-147) | Real | Write p99 30.3 ms (30.0-31.3) |
| 17 clients wait for an archive's servers | Real | The longest read of a `latency` volume takes 11.5 ms |
| A volume writes 64 MB/s at random for 35 minutes, on 8 disks | Virtual | Write p99 43 ms, longest 55 ms. No write of either volume is refused. |
| A burst of 164 MB/s for 2 s | Virtual | Its own write p99 is 32.4 ms; 31.3 ms under `always-on` |

In `spindown simulate --workload noisy-tenant --nodes 12 --start-hour 58 --hours 0.5 --seed 301`, the other volumes have a read
p99 of 17.3 ms and a write p99 of 16.4 ms.

## Memory of a node

`make benchmark BENCHMARK="memory OPTIONS"` runs five fio loads, from 512 B to 1 MiB, on
real processes. It fails if a node's resident memory exceeds the budget. On a shared AMD EPYC host, with development
builds no later than `fbfddc2`:

| Options | Budget, MiB | Highest resident MiB |
| --- | --- | --- |
| `--seconds 45` | 4,096 | 3,930 |
| `--memory-mib 1024 --seconds 15` | 1,024 | 983 |
| The same with `--disk-profile passthrough` | 1,024 | 983 |

## Cost of a plan

| 600 nodes and 30,000 volumes, CPU time on a loaded host | Median |
| --- | --- |
| An incremental plan, after 250 changed volumes | 5 to 8 ms |
| An incremental plan, after 1,350 | 12 to 14 ms |
| A full plan | 85 to 140 ms |
| A batch of moves, without a repair or a search | 9 ms |
| Placing a volume | 0.06 ms |

```sh
cmake --build build/develop --target plan_cost && build/develop/plan_cost 600 30000 10 3
```

## Failover after a long history

On six real nodes of one host, `make benchmark BENCHMARK=long_history` measures 3.7 s and 691 MiB for the failover of a killed
manager at that bound, on a development build no later than `ca7ab45`. A silent failure adds `controller.failure_timeout_ms`.

## Backups

```sh
spindown simulate --workload office-week --start-hour 42 --hours 12 --seed 301 --backup incremental
```

On these 24 simulated servers, a cut of 32 volumes takes 71 ms, and the backup reads 105 GB in one hour. The disks use
4.92 kWh instead of 4.71. This night has only four hours of changes; a whole day costs more, and has not been measured.
Neither has the delay that a cut adds to a client's writes.
The figures are from development builds no later than `fee8df7`.

## Provisioning commands

`make benchmark BENCHMARK=provisioning` gives the median of five, in ms, including the program's start. These are from one run, on
six servers that shared three cores of a loaded host, with empty volumes of 1 MiB.

| Command | 10 volumes | 5,000 | 30,000 |
| --- | --- | --- | --- |
| `volume create`, with a label and a key | 94 | 134 | 470 |
| Its repetition | 32 | 44 | 50 |
| `volume label` | 57 | 83 | 80 |
| `volume list --label`, with 10 matches | 39 | 84 | 126 |
| `volume rename` | 129 | 157 | 220 |
| `volume clone` | 93 | 134 | 305 |
| `snapshot create --wait` of that clone | 96 | 141 | 381 |

## Speed of the simulator

`scripts/build-profile-guided.sh` builds `build/profile-guided/spindown` in a few minutes. It prints the
same reports as the release build. All figures are from one core of a shared AMD EPYC virtual machine, and
include the setup, the final reclaim and the audit.

These figures are from release 0.1.0. At `5c16e4b`, the simulator needs about 1.7 times the CPU time.

These are thousands of requests/s for `--workload office-week --start-hour 58` at `89eebbf`: the median and
the range of three runs, with all rows running at once.

| Further options | Release build | Profile-guided build |
| --- | --- | --- |
| `--hours 0.6` | 144 (112-157) | 170 (135-177) |
| `--hours 0.6 --policy idle-timeout` | 112 (101-115) | 123 (97-133) |
| `--hours 0.1 --nodes 100` | 105 (104-129) | 127 (109-127) |
| `--hours 0.01 --nodes 600` | | 55 (53-65) |

Cache misses limit the speed, so longer runs and larger clusters are slower. The release build at `9ccf05a`
simulates a workday (`--start-hour 48 --hours 24`, 152 million requests) at 134,000 requests/s in 3.6 GiB.
These are single runs of the profile-guided build, beside other runs:

| `simulate` options | Commit | Requests | Time | Requests/s | Peak memory |
| --- | --- | --- | --- | --- | --- |
| `--workload solar-day` | `d47b278` | About 150 million | 25 min | 100,000 | 6.6 GiB |
| `--workload office-week --nodes 600 --start-hour 58 --hours 0.5 --seed 201` | `d47b278` | 164 million | 74 min | 37,000 | 14.6 GiB |
| `--workload morning-surge --nodes 600 --seed 203` | `d47b278` | 124 million | 67 min | 31,000 | 6.9 GiB |

A week on 24 servers has about 800 million requests. At `504fc98` it takes 87 to 101 minutes, on a machine with
8 GiB. `long-cap` needs over 10 GiB, because its records stay live.

## Agreement of the simulator with real processes

`PYTHONPATH=tests /usr/bin/python3 -m benchmarks.agreement [--policy P] [--start-hour H]` runs ten
minutes of `office-week` through both commands, on 6 servers with 12 `sas-10k` disks of 64 GiB. It fails
if they differ by more than 5% in energy or 25% in read p99. Each row is one run in real time on an AMD EPYC virtual machine:
the first at `eb6aabe` on 8 cores, and all other figures on release 0.1.0 and 4 cores. On a busy host the energy still agrees, but the latency does not.

| Policy, Wednesday | Disk Wh, real | Simulated | Read p99 ms, real | Simulated | Write p99 ms, real | Simulated |
| --- | --- | --- | --- | --- | --- | --- |
| `adaptive`, 10:00 | 51.34 | 50.33 (-2.0%) | 19.1 | 18.2 (-5.1%) | 22.6 | 23.8 |
| `always-on`, 10:00 | 58.09 | 58.18 (+0.1%) | 16.3 | 13.0 (-20.3%) | 21.8 | 14.9 |
| `offload`, 02:00 | 31.93 | 30.90 (-3.2%) | 11.3 | 10.0 (-11.6%) | 12.6 | 12.3 |

With `--load-cycle --nodes 10 --disks-per-node 2` it runs a synthetic trace of 40 minutes under
`adaptive`. The load falls from 600 to 120 requests/s at 300 s, and returns in one step at 1,920 s. The
peak overloads single homes on purpose, so this run misses the latency target. Servers power off once
the 20-minute hold after an overload ends.

| | Real processes | Simulated |
| --- | --- | --- |
| 10 powered servers fall to 8 | 1,515 s | 1,510 s |
| Both start to boot again | 1,935 s and 1,955 s | 1,930 s and 1,960 s |
| Disk Wh | 64.14 | 64.15 |
| Cluster Wh | 677.9 | 677.9 |
| Read p99, ms | 20.6 | 19.8 (-4.1%) |
| Write p99, ms | 33.9 | 32.1 (-5.4%) |

## Seeds that catch each mutation

At `f53639d`, 48 of the 49 mutations were caught: 39 by one of the first 600 seeds, and 9 by unit tests. `journal-only-on-manager` had become
ineffective; 4 of 600 seeds catch its present form at `2d536cb`. The table omits the patches added after `5f38e93`.

Since the gateway runs the barrier, only 1 of the first 3,000 seeds caught `skip-read-barrier`, so that patch now names a unit test.
Of the first 1,000 seeds, 15 catch `fail-late-node` and 9 `send-each-volume-alone`.
Of the first 160 seeds, 13 catch `write-beyond-reservation` and 2 `reserve-beyond-disk`.
13 of the first 60 seeds catch `copy-without-logged-ranges`. At `932173a`, 5 of the first 100 seeds caught `trust-lagging-bmc`, and 8 of the first 400 `forget-bmc-history`.

| Patch | Seeds that catch it, of the first 3,000, at `5f38e93` |
| --- | --- |
| `accept-missing-journal` | 338 |
| `acknowledge-after-one-copy` | 1,472 |
| `acknowledge-before-sync` | 2,523 |
| `boot-beyond-cap` | 95 |
| `commit-before-predecessor` | 144 |
| `drain-into-one-rack` | 38 |
| `drop-home-unverified` | 18 |
| `end-drain-on-report` | 53 |
| `erase-unlisted-data` | 56 |
| `fallback-pair-in-one-rack` | 675 |
| `fence-before-writes-resolve` | At least 352 |
| `fence-without-manager` | 739 |
| `log-pair-in-one-rack` | 1,209 |
| `number-connection-at-first-write` | 1,690 |
| `place-homes-in-one-rack` | 1,112 |
| `reclaim-skips-record` | 2,883 |
| `release-failed-node` | 80 |
| `release-without-confirmation` | 65 |
| `reuse-volume-identity` | 92 |
| `serve-before-confirmation` | At least 56 |
| `share-log-sector` | 81 |
| `skip-fence` | 258 |
| `truncate-past-lowest-watermark` | 2,003 |
| `trust-rolled-back-home` | 127 |
| `trust-rolled-back-log` | 6 |
| `trust-rolled-back-metadata` | At least 193 |
| `wrap-over-live-record` | 211 |
| `ignore-leaving-mark`, `skip-saved-sectors`, `skip-write-intent`, `truncate-early-record` | Unit tests catch them |

## Scale

### Start time and idle cost

`make benchmark BENCHMARK='scale --nodes 100 600 1000'`, one run on one machine of 32 cores, at `441b0c5`.
Each node has 12 disks and 4 volumes of 1 TB. CPU is in percent of one core.

| Nodes | 100 | 600 | 1,000 |
| --- | --- | --- | --- |
| First `cluster up`, s | 3.3 | 4.9 | 11.0 |
| Creating the volumes, s | 10 | 41 | 109 |
| `cluster up` with volumes, s | 2.3 | 10.0 | 22.0 |
| Slowest of five `status` calls, s | 0.04 | 0.31 | 0.69 |
| Idle node CPU, mean / highest | 0.03 / 0.10 | 0.03 / 0.10 | 0.03 / 0.10 |
| Highest idle node memory, MiB | 20 | 20 | 20 |
| Controllers' CPU / memory, MiB | 1.2 / 48 | 5.5 / 96 | 9.9 / 138 |
| etcd's CPU / memory, MiB | 11 / 232 | 12 / 406 | 15 / 488 |

With 256 concurrent commands instead of this table's 32, the volumes of 600 nodes
[take 11 to 14 s](volume-creation.md).

### The leader with 30,000 volumes

100 nodes with 12 disks, three etcd members and two controllers shared four cores of a busy host, with TLS. The volumes had
no clients, and 256 connections created them through the API. Development builds of 0.4.0, in one cluster for each column:

| | 30,000 volumes of 4 GiB | 100,000 of 2 GiB |
| --- | --- | --- |
| Creations/s | 403 | 458, and 295 from 50,000 |
| The leader is killed: until the API answers | 3.6 to 4.9 s | 6.2 and 6.6 s |
| `GET /v1/status?volume_limit=40` | 0.15 to 0.20 s | 0.27 to 0.39 s |
| The dashboard's status | 0.05 s | 0.11 to 0.16 s |
| The idle leader's CPU time | 0.08 cores | 0.13 cores |
| Private memory of the leader, and of the standby | 670 MiB, 80 MiB | 1,560 MiB, 230 MiB |

A cluster accepts 1,000 nodes and 100,000 volumes. [The leader](measurements-of-earlier-builds.md#cost-of-a-plan) has the cost of a plan.

### Load on etcd

```sh
make benchmark BENCHMARK='metadata_load --nodes 100 --gateways 10 --volumes 30000 --write-intervals 5 300'
```

This starts 100 nodes in three racks, three etcd members and ten gateways with default settings, and attaches a verifying client to each of
30,000 volumes. It needs about 11 GiB of memory and 6 GiB of disk. All processes, including the clients, shared four cores of a host with a load average of
about 100, so those cores limit every time below. The runs are of successive development builds. No request failed, and no read was stale.

| | Runs | Result |
| --- | --- | --- |
| Creations/s | 3 | 340 to 400 |
| All clients attach, read and write, s | 5 | 39 to 45, none refused |
| The same directly after a cold start, when no volume has a stream, s | 1 | 79, none refused |
| etcd's cores for all three members, while each client writes every 5 to 300 s | 7 periods of 32 s | 0.31 to 0.50; 0.74 in one period directly after the attachment |
| A node with 600 managers is killed: until all of them serve, s | 1 | 2.9 |
| The same, if it also has the logs of 8,000 volumes, s | 1 | 12.4. Four runs with [a change that was reverted](nodes-at-scale.md#what-failed) took 9 to 20. |
| First snapshots/s by a [schedule](../docs/guides/snapshots.md#schedules) | 1 | 170 |
| Cold start, until every volume serves, s | 2 | 81 and 86 |

### Throughput on 4, 8 and 16 machines

`make benchmark BENCHMARK='distributed ...'` on each machine, at `f0c3aca`. Each has 6 cores, a node with
`passthrough` disks and real syncs, a gateway, and a client that saturates 16 volumes with 4 KiB requests
over TLS. The same 16 machines formed four, two or one cluster, on the tunnel described above. Rates are for
the mean cluster: the median and range of three rounds of 10 s.

| Volumes | Machines | Reads/s | Of linear | Writes/s | Of linear |
| --- | --- | --- | --- | --- | --- |
| `--remote-only` | 4 | 84,759 (81,837-86,229) | | 28,018 (27,445-28,045) | |
| | 8 | 176,305 (175,936-184,052) | 104% | 59,974 (56,501-60,423) | 107% |
| | 16 | 289,497 (280,689-291,141) | 85% | 102,092 (100,248-107,011) | 91% |
| Any | 4 | 116,578 (109,949-120,721) | | 31,744 (30,891-32,509) | |
| | 8 | 181,132 (179,930-194,655) | 78% | 61,387 (60,670-62,955) | 97% |
| | 16 | 313,829 (305,625-328,017) | 67% | 111,805 (110,098-112,387) | 88% |

Without `--remote-only`, about one volume in N has its manager on the client's machine, and its data
bypasses the network. That favours the smallest cluster.

### Sustained load

`make benchmark BENCHMARK='soak --minutes 90'` on 3 cores and tmpfs, at `ff3ab48`: 4 `passthrough` nodes,
8 volumes, 60% writes, and 8,300 to 12,800 requests/s. Memory is summed over the processes of a role.

| Minute | 4.5 | 18 | 36 | 54 | 72 | 90 |
| --- | --- | --- | --- | --- | --- | --- |
| Nodes, MiB | 892 | 887 | 888 | 888 | 889 | 886 |
| Gateways, controllers and BMC, MiB | 189 | 189 | 189 | 189 | 189 | 186 |
| Three etcd members, MiB | 144 | 154 | 164 | 165 | 168 | 168 |
| File descriptors | 282 | 284 | 280 | 290 | 284 | 324 |
| etcd's database file, KiB | 128 | 128 | 128 | 140 | 140 | 140 |

Four of the 20 samples had 324 to 332 file descriptors, and the others 280 to 292. etcd's memory rises until its
Raft log reaches its bound of 6,000 entries, which takes about 45 minutes here. Its database file never shrinks,
and gained three pages.
