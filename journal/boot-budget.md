# The boot budget

## Problem

Every disk spins up in a boot. Once that counted, disks made 24 to 31 cycles a day on a weekend, against a
limit of 12. Over half of the boots were followed by a power-off within 20 s.

## Cause

In the event log, nearly every short boot had the reason "shed reserve" and followed a read miss.

1. A stray burst takes a server out of the reserve for about 25 s. The reserve holds spare servers for
   that, but replaced a spare at once. The replacement was up after 60 s, and was released.
2. Large reads alternate between homes, and did so in standby too. They woke the second home, on a server
   that was powered only for the reserve, while the plan spun up the first. One burst took two servers.
3. Boots spent no budget, so the same few servers took them all.

## Measurements

`spindown simulate --workload office-week --nodes 24 --start-hour 115 --hours 29`: Friday 19:00 to the end of
Saturday, virtual time, seed 1, one run each. The drive model is that of 0.1.0, plus the spin-ups of a boot,
which alone raised 11.68 kWh to the first row. About 0.4 kWh is one point of saving. A short boot ends within 20 s.

| Variant | Boots | Short | Most cycles a day | Disk kWh | Reserve held |
| --- | --- | --- | --- | --- | --- |
| No change | 157 | 86 | 24.0 | 11.84 | 100% |
| Release a reserve server after 4 minutes | 124 | 1 | 19.9 | 12.02 | 100% |
| Ignore bursts on first homes for 45 s | 112 | 43 | 16.6 | 11.75 | 100% |
| Both | 99 | 1 | 15.7 | 11.90 | 100% |
| Both, and the budget | 90 | 0 | 10.8 | 12.49 | 100% |
| The budget; ignore every burst | 34 | 0 | 9.9 | 11.83 | 99.5%, which fails |
| The budget; bursts use the spares | 71 | 26 | 9.9 | 12.17 | 100% |
| The budget; wake the first home | 81 | 42 | 10.8 | 11.86 | 100% |
| **The budget; bursts use the spares; wake the first home** | 37 | 2 | 9.9 | 11.77 | 100% |
| The same, with the release after 4 minutes | 42 | 2 | 9.9 | 11.87 | 100% |

Seed 2, which chose nothing, went from 122 boots, 30.6 cycles and 12.35 kWh to 43, 9.9 and 12.22. It violates two
windows both before and after. On 12 servers for Friday and Saturday, 0.1.0 booted 98 times and the chosen variant 41.

- The release delay was the first guess. It hides the short boots, but most of them remain, and it costs energy.
- The budget holds the limit by itself, but cost 1.5 points while the needless boots remained.
- A boot helps the reserve from its first second, since a booting server can be shed. So a burst that takes more
  than the spares must still cause one.

## The budget

A boot is charged from the node's boot ID, so a failover loses none. A restart of the process counts too,
and the debt is limited to one day's budget. Spin-ups of the last 2 minutes before a failover are lost.

## Watt caps

A boot peaks at 276 W on the reference server, and a running server at up to 210 W. Reserving the peak of a boot for every
server would fit 24% fewer under a cap, so only a server that is not yet running reserves it. `node restart`
therefore waits for room under a hard watt cap.

## Boots for migrations

With the rule for giving up a copy, every move ends by verifying the run's second home. Consolidation chose about eight
unrelated moves at a time, so each drop booted a server, and the shed reserve released the previous one. The same run,
with the strict drive model and scrubbing:

| Variant | Boots for migration | Within 5 minutes of a power-off | All boots | Moves | Most cycles a day | Disk kWh | Violated windows |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `51e51fb` | 78 | 36 | 121 | 372 | 11.6 | 12.87 | 1 |
| **Moves batched by the servers of their second homes** | 36 | 1 | 88 | 265 | 10.8 | 11.66 | 1 |

Consolidation is slower, and has not finished at the end of the run, so part of that energy is only deferred. Two
options were rejected without a run:

- Deferring drops to the next reclaim turn. The core's disks are full: 174 of 387 moves were evictions, whose space
  is free only after the drop. Each disk would advance by one move for each boot.
- Keeping every involved server powered. There were eight, more than the reserve needs.

Repairs, drains and spreading moves do not wait for a batch.

## Not tried

A boot spins every disk, so a reclaim turn at that time needs no further spin-up.

## Larger batches with many volumes

Flow estimates with steps of 60 s: `provider-week`, 12 servers, seed 31, Wednesday and Thursday, without consolidation.

| Change | Boots | Disk W | Highest mean fill of all logs |
| --- | --- | --- | --- |
| None | 61 | 445.7 | |
| `policy.reclaim_interval_seconds=21600` | 27 | 441.4 | 30%, or 59% on the servers that log |
| `manager.lazy_reclaim_age_seconds=3600` | | 445.1 | |

The longer interval gains 0.6 points, and was not adopted. It takes the logs to the fill at which every server boots, and leaves a shed or a failure no space.
Tighter packing leaves fewer logs still. A catch-up's energy follows its writes, not its boot. Treating a backlog as small up to 6% of a log instead of 2% still took 51 boots.
