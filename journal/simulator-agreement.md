# Agreement between `replay` and `simulate`

The simulator's figures count only if ten minutes of load on real processes give the same disk energy
within 5% and read p99 within 25%. docs/evaluation/workloads.md has the current runs. Five earlier
ones on dedicated machines met both too, with a read p99 gap of up to 22.7%. Energy agreed within 2.6% in
every ten-minute run. These were the gaps in latency.

| Observation | Cause | Action |
| --- | --- | --- |
| Read p99 6,560 ms against 12.9 ms | `replay` started while the disks were still spinning up | It waits for them |
| `adaptive`: read p99 42.5 ms against 16.9 ms | The host had a load of 30 to 50 on 32 cores | Measure on dedicated machines |
| `offload` at night: read p99 4,865 ms against 11.6 ms | The real load started after the 60 s idle timers had expired | The benchmark starts it after 50 s |
| `offload` at night, after that change: 0 spin-ups against 12 | The simulator starts its load at 60 s, just as those timers expire; it had 8 spin-ups in the first 22 s | None. It affects p99.9 of short runs. |
| `adaptive` with 900 GB disks did not finish | Migrating a preallocated volume wrote its zeros, and filled 24 GB of host disk in 7 minutes | The benchmark uses 64 GiB disks |
| Write p99 about twice the simulator's | See below | |

## Back-to-back log appends

The first guess was the host's `fdatasync`. That was wrong: the gap stayed on tmpfs. The night run
gave the cause away, because at 41 writes/s its gap was one rotation: 13.1 ms against 6.7 ms.

On virtual time, a logger submits its next group in the nanosecond in which the previous one ends,
so the head is exactly at the next sector. A real process is always later, and waits 6 ms for that
sector. An experiment that made a request ready 1 µs after its arrival closed most of the gap:

| Write p99, ms | Simulated | Simulated with 1 µs | Real processes |
| --- | --- | --- | --- |
| `always-on` | 9.1 | 14.6 | 16.2 |
| `adaptive` | 14.0 | 21.1 | 22.6 and 28.7 |
| `offload` at night | 6.7 | 12.3 | 13.1 |

It raised disk energy by 0.2% to 0.7%, and changed read p99 by under 0.1 ms.

## Servers that power off and on

`office-week` does not show this in under an hour. On 6 servers, 48 simulated minutes from 07:00 or 09:00
powered one server off and none on: without a learned schedule, only an overload boots a server, and
spreading (over 40 moves in each run) probably removes the overload first.
The load cycle therefore gives every first home the same load, which
leaves spreading no target.

Its first run, at 348a597, agreed within 0.6% in disk energy and 6.5% in read p99 (22.2 ms real, 20.8 ms
simulated). It also showed the planner powering off a reserve server in the second in which it booted two
others, and booting it again 7 s later. The run in docs/evaluation/workloads.md follows that fix.

## The start of a night run

At `9ccf05a` the `offload` row differs by 3.2% in energy, against 0.5% earlier. The simulated disks spin down
as the load starts, and the real ones 10 to 20 s into it. The simulation then spins six disks up again and
keeps 15 spinning, while the real cluster keeps 17. Batched volume creation probably moved the simulator's idle
timers earlier. I did not adjust `--start-delay` to match.
