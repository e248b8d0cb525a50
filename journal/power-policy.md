# The adaptive policy

All figures are virtual time, 24 servers, `sas-10k`, `office-week`. Seeds 1 to 6 and 101 to 105 were
used for tuning. Seeds 201 to 205 were not: the headline runs started before the ablations
on seed 201. The tag `baseline` is commit `bf0d09b`.

## Where decisions are made

The first plan had each manager decide its own sleep against a published price. The unit that
sleeps is a disk, though, and the unit that powers off is a server. Both are shared between volumes,
and the start/stop budget, the reserve and caps need the whole picture anyway. So one pure function
in the controller plans everything, and managers are mechanism only. Wake-ups do not depend on it.
The distributed version was not built.

## A bound on probability instead of a price

The gate is per window: 99% of 15-minute windows. A night window allows about 260 slow reads and
expects 64 stalled ones, so a price on the mean would let everything sleep. The stalls come in bursts
of 20, however, and the tail decides. The budget therefore ranks volumes by stalls per joule, and
admits them while a compound Poisson model keeps the violation probability under 0.4%. The ranking's
cut-off is the price. On seeds with 20 reads/s at night it keeps 25 to 40 small volumes awake
(470 W); with 50 reads/s all sleep (380 W).

Two mistakes, both seen in full-load runs:

- Windows that missed the target through queueing made the allowance negative, which woke all 19
  archives and three servers for two hours (seed 104: 740 W, against 627 W after the fix).
- The archives' burst size was estimated from their own class. One large burst in five hours woke 18
  of them (seed 101: 591 W, against 477 W with the size pooled over all classes).

## What each mechanism gains

A full week takes about two hours to simulate. These weeks use 2% of the load and
`policy.target_percentile=50`, which keeps the stall allowance at its full-load size. They show idle
energy only: there is no queueing, and so no spreading. Seed 201, commit `bf0d09b`. `always-on` needs
at least 222.6 kWh.

| Change from the default | Disk kWh | Change, points of saving |
| --- | --- | --- |
| None | 63.7 | |
| Servers never power off | 117.3 | -24.1 |
| Last homes never sleep | 111.8 | -21.6 |
| Archives mixed with other volumes | 76.9 | -5.9 |
| New volumes striped over 12 disks | 75.7 | -5.4 |
| No consolidation | 64.2 | -0.3 |
| No forecast | 62.1 | +0.7 |
| No shed reserve | 53.1 | +4.7 |

Consolidation was estimated at 3 to 5 points and gives 0.3 on this seed. Choosing as the core the
servers that already hold the night readers gets most of it without moving data. The forecast costs
energy; it exists for the first reads of nightly jobs. At full load, stalls violated one window on the
first night of three seeds in five. Unforecast jobs are the likely cause, which was not confirmed.

The gap to an oracle has not been measured. A lower bound for any policy that keeps the classes and
the reserve: 90 disks spinning and 54 in standby for 60 hours, and 12 spinning and 84 in standby for
108 hours, are 55.4 kWh before any I/O or spin-up.

## Second homes

The first rule activated a volume when a 30 s read rate exceeded the queue model's limit, and held it
for 30 minutes. Per-minute variation triggered it constantly: 10 to 22 active volumes, 14 to 16
servers, 670 to 730 W at noon. A boot takes longer than such a peak lasts. With a threshold of 1.75
times the limit and feedback on the cluster's slow reads, noon has 0 to 2 active volumes and 12 or 13
servers, at 580 to 620 W and the same 0.3% of slow reads (seeds 1 to 3).

On the MSR traces `adaptive` misses the target (p99 23.0 ms; `always-on` 16.8 ms). Their bursts go
from idle to over 100 reads/s within seconds, on one home whose partner is off. Holding second homes
for an hour after a recurring overload gained only 0.9 ms. Not solved.

## Narrow or striped placement

Striping over 12 disks needs no spreading on the first morning (575 W against 720 W, under the first
activation rule), but costs 5.4 points at night. Three disks cost 40 W at night on seed 104. Narrow
placement held the first morning on ten of eleven seeds.

Seed 104 has one 3 TB volume with 61% of all reads, and violated 4 windows before 11:00. Spreading
across servers alone left 4, and striping over three disks left 3: moving 2 TB takes hours. That
volume is also read at night, so spreading now assumes a threefold daily peak until a day has been
observed. The seed then has none in 14 hours. A volume this busy that is silent at night still misses
its first morning. So does a 600-server cluster that is created at peak load: 2 to 3% of the reads of
its first three minutes were slow, and write p99 rose to 74 s. The cause of the write backlog is not
known, and the run was stopped because it simulated only 7,000 requests/s.

## The shed reserve at night

First-gear servers whose volumes all sleep count toward the reserve, which saves three powered
servers. A stray read takes its server out of the reserve, so there is one spare in eight. A volume
that spans two such servers defeats the spare: the reserve was held 99.83% of the time on seed 2 with
a 30 s hold after a burst. The hold is now 6 s on those servers.
