# What kept disks spinning at night

Virtual time, 24 servers, `sas-10k`, `office-week`.

## Problem

Nights and weekends are 64% of a week. Nine servers in standby draw 216 W, but nights drew 300 to 540 W.
A dump of every disk's state showed three causes:

1. **Spreading scattered the night readers.** On seed 13, 11 awake volumes kept 52 disks spinning on
   six servers. A run that began after the daytime peak, and so spread less, needed 27.
2. **The stall budget kept small volumes awake on every server.** Each such server leaves the shed
   reserve, and another must be powered for it: 12 servers instead of 9 on seed 12.
3. **The core was 70% of the first-gear servers**, so the reserve's spare was an additional server.

## Options

Mean disk watts of 60 hours at full load, from Friday 14:00 with nothing learned:

| Variant | Seed 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- |
| `348a597` | 358 | 539 | 381 | 372 |
| A: consolidate the volumes that the budget keeps awake; spread residents to resident disks, at 0.7 of their load; a core of 60%; count the reserve in a sleep's saving; striped second homes | 328 | 518 | 327 | 335 |
| A, with residents at 0.45 of their load | 326 | 516 | 322 | 328 |
| A, at 0.55; spreading from 1.3 instead of 0.9; second homes from 2.75 instead of 1.75 | 323 | Not finished | 314 | 330 |

The defaults are 0.5, 1.1 and 2.5. The parts of A were not measured apart, except for
[consolidation](power-policy.md#what-each-mechanism-gains). It costs 60 to 100 W for the first six to
eight hours.

A whole week of seed 12 took 86.4 kWh at `348a597` and 80.3 kWh at `1450916`.

Residency must not depend on placement. A volume beside a night reader sleeps at no cost, so the
budget's real decisions would change with each move. A second evaluation of the budget, as if no two
volumes shared a disk, decides instead.

Rejected:

- **Filling a server with small and large volumes from opposite ends.** A week at 2% load changed by
  -1 and +3 W (seeds 13, 14). At full load on 12 servers it violated four windows of the first day by
  queueing, against none. Small volumes are as busy as large ones, and now shared disks.
- **Separate servers for small volumes at creation.** Not built: a second partly filled server costs an
  estimated 15 W all week.
- **Sleeping only some disks of a volume**, which would shrink each burst. Not built: a volume would be
  neither awake nor asleep for the reserve and for P3.

## Earning the stall budget

The bound on a window's violation probability was a constant 0.4%, against the minimum of nine noisy
allowances. Outside first nights, about one window in 2,000 was violated, so the budget went unspent.
The allowance is now the lower quartile, and the bound grows with each window that holds the target.

Starting from 0.15% was too cautious: on seed 12 it kept 84 of 96 disks spinning. It starts at 0.3%.
On 12 servers, with 5 reads/s at night, the budget woke the archives and three servers (374 W against
260 W), so archives have their own, higher bound.

## Spending the budget on disks

Seeds with about 15 reads/s at night still drew 430 W at the weekend, with 12 servers powered instead of
8. A dump by volume showed three causes:

1. **The hysteresis locked volumes out.** One that had woken needed a third of the bound to sleep again, and
   came after all sleeping ones. Volumes of 2 and 4 TB stayed awake while small ones held the budget.
2. **Consolidation fragmented volumes.** 45 volumes had become resident. One of 1.1 TB was on 18 disks,
   and 46 of the core's 48 disks spun.
3. **The budget counted stalls that could not happen**, on disks that spun for another idle volume.

The budget now selects disks, with a hysteresis of 1.5 instead of 3. I had rejected this above. The states
need no change, though: a volume is awake only if none of its disks may sleep.

To try variants in ten minutes, a temporary generator kept all night reads, but cut daytime reads to 0.3/s
for each volume except for 90 minutes, and writes to under 1%. Mean disk watts of such weeks:

| Variant | Seed 12 | 15 | 13 | 14 | 16 | 17 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 445 | 443 | 339 | 331 | 393 | 384 |
| A sleep outside the core saves a whole server | 436 | | 339 | | 395 | |
| D: that, disks as the unit, and no migration for the budget | 438 | 423 | 339 | 331 | 395 | 381 |
| D, and the earlier residency | 417 | 420 | | | | |
| D, and volumes with nightly jobs move to the core | 455 | 411 | 348 | 339 | 388 | 402 |
| D, and volumes that really stay awake move to the core (chosen) | 422 | 410 | 340 | 334 | 398 | 383 |

Empty cells were not run to the end. Seeds 12 and 15 have the small allowances. In the first three rows
with D the bound tripled every 33 hours. Seed 15 then violated up to five windows, of six allowed, so the
chosen variant doubles it. The last row also includes logs that keep spinning during a
turn, and evicts the runs of the largest volumes first; neither was measured apart.

The earlier residency did about as well, but needed a second evaluation of the budget and more moves.
Moving the nightly jobs saved 5 to 15 W on some seeds once it was done, but its moves cost up to 1.5 kWh.
It is `policy.consolidate_off_peak_jobs` in commit `e009414`.
