# Staggering the first lazy reclaim pass

Volumes whose managers start together reach `manager.lazy_reclaim_age_seconds` together, every 15 minutes.
Commit `23ef784` shortens each volume's first interval by a fraction that follows from its ID. It was made
by reasoning: simultaneous passes were expected to delay reads. The measurement came later.

`spindown simulate --workload office-week --start-hour 10 --hours 1.5 --seed N`, 24 servers, one deterministic
run for each row. "Off" is a build whose `GetFirstLazyAge` uses a phase of 0. The last two columns cover the
481 intervals of 10 s from the tenth minute on.

| Seed | Stagger | Disk kWh | Read p99, ms | Slow reads | Write p99, ms | Intervals with read p99 over 20 ms | Highest disk watts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | off | 0.986 | 16.42 | 22,659 | 22.8 | 16 | 895 |
| 11 | on | 0.990 | 16.35 | 22,435 | 23.2 | 15 | 904 |
| 12 | off | 1.068 | 15.80 | 18,136 | 19.5 | 4 | 888 |
| 12 | on | 1.070 | 15.83 | 18,207 | 19.2 | 4 | 809 |
| 13 | off | 1.018 | 16.48 | 22,995 | 17.8 | 5 | 967 |
| 13 | on | 1.020 | 16.52 | 23,335 | 17.5 | 7 | 974 |

The expected gain did not appear. Slow reads change by -1.0% to +1.5%, and no run violates a window. The
stagger costs 0.2% to 0.5% of the disk energy of these 90 minutes. A likely reason, not verified, is that busy
volumes start their passes when their write buffers fill, which already happens at different times.

The stagger remains because the documented energy results were measured with it, and removing it changes
every simulated execution. Larger clusters and nights were not measured. Without a gain there, it can be
removed when those results are next measured.
