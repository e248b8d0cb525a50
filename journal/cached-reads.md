# Idleness and cached reads

## Problem

A label scan every five minutes keeps a volume awake indefinitely, although the cache serves it.

## Measurements

`simulate --workload late-workers --racks 3 --start-hour 67.5 --hours 10`: a first night on 24 servers, virtual time,
seeds 1, 2 and 3, one run each. A to C start an episode only with a read that needed a home or stalled. A to D include
the read-ahead for reordered scans. That alone gave 2,858 reads over 1 s and 3 violated windows on seed 1.

| Variant | Disk kWh | Reads over 1 s | Violated windows of 40 |
| --- | --- | --- | --- |
| Every read counts | 5.03, 5.36, 4.89 | 2,842, 4,804, 3,766 | 3, 1, 2 |
| A: cache hits are ignored | 5.03, 5.37, 4.89 | 3,621, 4,938, 3,539 | 4, 1, 3 |
| B: they count within an episode, but do not prolong it | 5.04, 5.37, 4.89 | 3,664, 4,938, 3,547 | 4, 1, 2 |
| C: they prolong it by up to 30 minutes | 5.03, 5.37, 4.89 | 3,579, 4,896, 3,581 | 4, 1, 2 |
| **D: they are ignored after 20 minutes of episodes with only hits** | 5.03, 5.41, 4.88 | 2,856, 4,840, 3,805 | 3, 1, 2 |

On real processes, the scanned volume sleeps after 10 minutes with A or B, and after 30 with C or D. A to C stall 6% more
reads in total, nearly all on seed 1, so that may be chance. The first guess was that volumes slept too early, which C refutes.
D was chosen on these same seeds. No variant saves energy here, since this workload has no cached scans. A alone saved
nothing on 36 hours of the trace fleet either: 26.11 against 26.10 kWh, with 35 violated windows in both.
With the new read-ahead, A and D both give 25.83 kWh and 22 windows there, and a read p99 of 16.9 ms at the peak of `office-week`.

## A real guest

A Debian 12 guest under QEMU had its root file system on the only volume of six real nodes, at `921e57d` in real time. It ran
systemd, cron and rsyslog, and `pvs` and `blkid -p` every five minutes. The volume slept 27 minutes after the boot, and in every
sample until the run ended at 64 minutes. No read stalled.
