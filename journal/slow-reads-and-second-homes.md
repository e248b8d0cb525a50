# Which slow reads may activate a second home

Virtual time, 12 servers in three racks, unlabelled `office-week`, one run for each figure.

## Problem

The overload feedback counted every slow read that had not stalled. A second home relieves only a queue at the first one.

- With `nearline-7200`, a long seek takes 20 ms with no queue at all. All 72 powered disks spun all night.
- On 600 real nodes with a round trip p99 of 70 ms, 883 volumes became `active` while the disks' queues were 1 ms long. No server powered off.

## Slow disks

| Option | Result |
| --- | --- |
| Subtract the slow reads that an idle disk would have | Not built. With 14 ms of service, a read that waits for one other misses 20 ms too, so by estimate the rest still exceeds the allowance at 4 reads/s. |
| Managers count against another latency | Not built. Metrics and alerts must keep the operator's target. |
| **Plan for 2.5 positioning times, if that is above the target** | `sas-10k` has 18.8 ms, and is unchanged. The policy takes the slow reads from the reported histogram. |

Seed 7, `--disk-profile nearline-7200 --start-hour 112.5 --hours 12`:

| | Disk W | For second homes | Read p99, ms |
| --- | --- | --- | --- |
| Before, at `b2786782` | 443 | 206 | 25.0 |
| The same with `target_latency_ms=40` | 242 | | 28.2 |
| Now, with the default target and fewer log groups | 254 | 34 | 26.1 |

`always-on` misses the target too, with 20.5 ms at the peak. The gate still uses 20 ms, so these runs fail it.

## Slow networks

Each disk already reported its own slow reads. The feedback now counts at most three slow reads of a volume for each of its share of those.
The factor covers reads that wait for the same fill, and those that a normal round trip takes over the target. Only a unit test shows the gain: the full-size run was not repeated.

## Three times the load

An earlier release had a read p99 of 116 ms with seed 7, and of 89 s with seed 706. Neither recurs, and both held before the changes above. The change that repaired them was not bisected.

| Seed | Servers, start hour + hours | Code | Read p99, ms | Write p99, ms | Violated windows |
| --- | --- | --- | --- | --- | --- |
| 706, labelled | 24, 58 + 0.25 | `eeff6f2f` | 18.5 | 16.0 | 0 of 1 |
| 706 | 12, 55.5 + 2 | `eeff6f2f` | 17.5 | 18.7 | 0 of 8 |
| 7 | 12, 55.5 + 2 | With the volumes' allowance | 17.2 | 18.5 | 0 of 8 |
| 811 / 812 / 813 | 12, 56.5 + 1 | And fewer log groups | 16.8 / 17.3 / 17.0 | 17.4 / 18.7 / 17.7 | 0 of 4 each |

Logs are no longer the cause of slow reads there. With seed 7, 85% were on homes without appends, 12% waited for another read, and 2% were on disks with appends.
Second homes cost 120 to 270 W at that load. Seeds 811 and 813 also booted two servers about five times each in an hour, once for each spreading move, whose last step verifies the second home.
