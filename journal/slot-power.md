# Slot power-off

## Problem

Stopped disks drew 150 of 323 W on an `office-week` weekend, and 120 of 514 W on a Wednesday.

All runs are `simulate --racks 3` on 24 servers, in virtual time, once each, with nothing learned. Savings use the
`always-on` energy of `8793c7b`: 32.7 kWh for the Wednesday and 64.1 kWh for the weekend.

## Standby or off

The history counts the reads within the slower wake-up. Standby is assumed to halve the stalls of steady reads, and to
leave those of a burst unchanged. A power-off is then a second candidate of the stall budget, after standby.

| Weekend, seed 301, on the policy of `ba04d83` | `office-week`, kWh | Violated windows | `late-workers`, kWh | Violated windows |
| --- | --- | --- | --- | --- |
| Standby only | 18.32 | 2 | 28.56 | 0 |
| Every stopped disk is off | 13.54 | 2 | 23.48 | 0 |
| **The stall budget chooses** | 13.67 | 2 | 22.84 | 0 |

The choice gains one point where steady reads start without a schedule, and loses 0.2 where only bursts come.

## Boots

A node compares each disk's generation before it serves, so it powers every slot on when it starts. That takes 20 s and a
start/stop cycle. The alternative checks a disk at its first use. An outdated disk would then count as a copy until that
time, and its node would have to register again. It was not built. To bound its gain, the policy charged no cycle for a boot:

| At `7af31c7` | Wednesday, seed 303, kWh | Weekend, seed 302, kWh |
| --- | --- | --- |
| **A boot costs a cycle** | 10.50 | 8.96 |
| It costs none | 10.13 | 8.96 |

The first guess was half a point at most. It is 1.1 points on this weekday, mostly because fewer disks spin for their
start/stop budget.

## Results at `7af31c7`

| Run | Seed | Disk kWh | Saving, % | Violated windows | Every gate holds |
| --- | --- | --- | --- | --- | --- |
| Wednesday | 301 | 11.36 | 65.2 | 1 of 96 | No |
| Wednesday | 303 | 10.50 | 67.9 | 0 | Yes |
| Weekend | 301 | 13.39 | 79.1 | 3 of 192 | No |
| Weekend | 302 | 8.96 | 86.0 | 1 | Yes |
| Weekend | 303 | 9.73 | 84.8 | 1 | Yes |

At `7bede5c`, the Wednesday of seed 302 saved 63.9% and failed with a write p99 of 30.1 ms. Five such weekdays and a weekend give
69% and 73% for seeds 301 and 303, short of the target of 75%. Disks that serve reads take up to three quarters of a weekday's energy.
