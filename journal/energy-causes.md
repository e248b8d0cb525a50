# Energy by cause

## Problem

Reports gave the energy by disk state, which does not say which rule keeps a disk spinning.

## Decision

Each plan names one cause for each spinning disk, and the disk's whole metered energy goes to it. The rows then add up to
the meter, but overstate what removing a cause would gain. Two options were rejected without a run:

- Charging only the power above standby. That makes the rows depend on configured watts.
- Splitting a disk among all its causes. The shares would be arbitrary.

Reclaim and scrub I/O on a disk that spins anyway therefore counts toward that disk's cause.

## First results

Mean disk watts on 24 servers in three racks, seed 301, on the policy of `921e57d`. `always-on` draws about 1,340 W.

| Run | Total | Reads | Stall budget | Standby | Reserve | Start/stop budget | Read load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `office-week`, Wednesday | 514 | 303 | 18 | 64 | 57 | 13 | 23 |
| `office-week`, weekend | 323 | 96 | 24 | 129 | 21 | 21 | 2 |
| `late-workers`, weekend | 562 | 84 | 137 | 93 | 85 | 73 | 0 |
| Trace fleet, week | 695 | 16 | 461 | 11 | 95 | 0 | 55 |
