# Slow disks and nodes

## Problem

A part that worked slowly was never avoided. A disk failed only after 16 consecutive accesses of 500 ms, and a node only without heartbeats.
At `b278678` one slow disk stalled reads for 39 to 676 s, and one node with 20 ms of delay tripled the read p99 of 24 servers.
On 600 real nodes, six hosts that were short of CPU time caused 41% of the slow reads. The target is a read p99 under 20 ms within 30 s, or 90 s with a boot.
[The manual](../docs/design/failure-detection.md#slow-disks-and-nodes) has the rules.

## Options

| Question | Option | Assessment |
| --- | --- | --- |
| Signal of a disk | Read latency | Rejected: it includes queueing, so the busiest disk would be the outlier, and then its partner. |
| | Mean service time | Rejected: one access of 1 s dominates 20 others. |
| | **Share of late service times** | No disk without a fault was avoided in 1,000 fault seeds; a checker requires that. |
| Signal of a node | Round trips of the managers' calls | Rejected: they include disk queues, end once the node is avoided, and need a report for each pair of nodes. |
| | **Timer lateness plus a heartbeat's round trip** | It continues on an idle node, so recovery is visible. |
| Late heartbeat | Three times the median | By calculation, 15% of all samples are late at a median of 5 ms and a p99 of 70 ms. An outlier would then need 85%. |
| | **Twice the 90th percentile** | About 3% are late there, and an outlier needs 37%. |
| Bound | A token bucket for moves | Not needed: a bounded count with a least hold time also bounds the rate. |
| Response | Drain the part | Rejected: copies add load, and the cause often passes. |
| | **The avoidance of partitioned and restarting nodes, extended to single disks** | About ten lines in the policy. |

## What failed

- **Heartbeats with a report gave no sample.** On real processes a node that ran for 30 of every 330 ms was not detected in 120 s: `status` requested
  a report in every heartbeat. Requests also woke the sender before its timer, which hid the lateness. The sampler now has its own timer, and short requested reports count.
- **An import made its manager's node slow.** In `bulk-day` on 12 servers, 8 of 32 heartbeats queued behind its data. The run had 223 handovers, against 41 without the import.
  The round trip is now the minimum of the last eight, which delays the detection of a slow link from 14.5 to 19 s. The first 12 minutes of that run now have no outlier.

## Results

Virtual time: `simulate --workload office-week --nodes 24 --racks 3 --start-hour 58 --hours 0.275`, with one event at 720 s.
"Off" is the same binary with `controller.max_slow_percent=0`. The p99 is of all reads, in rows of 10 s, for 270 s; without a fault it is 14 to 20 ms.
Each cell is one run. No parameter was tuned to these seeds.

| Event | Seed, argument | Detected after, s | Off: p99, ms | On: under 20 ms from, s | On: later rows of 20 ms or more |
| --- | --- | --- | --- | --- | --- |
| `slow_node`, no boot | 11, 4 | 19 | 29 to 32 throughout | 20 | None |
| `slow_node` | 13, 9 | 19 | 47 to 49 throughout | 50 | One of 25, and one of 20 |
| `slow_node` | 12, 3 | 19 | 26 to 31 throughout | 100 | None |
| `slow_node`, a partner boots | 13, 5 | 19 | 31 to 34 throughout | 120 | Up to 23, until 240 s |
| `slow_node` at 02:00 | 1, 2 | 19 | Writes 45 throughout | 20; writes 7 to 13 | None |

| Event | Seed, argument | Detected after, s | Longest read, s: off / on | Last row with a p99 over 1 s: off / on |
| --- | --- | --- | --- | --- |
| `slow_disk`, a partner boots | 1, 34 | 7 | 94 / 41 | 140 s / 70 s |
| `slow_disk` | 12, 37 | 16 | 2.2 / 0.12 | None |
| `slow_disk` | 11, 49 | 12 | 0.38 / 0.30 | None |
| `slow_disk`, rarely read | 13, 109 | 68 | 0.15 / 0.15 | None |

The target holds for slow disks, and for two of five slow nodes. With a network of 5 ms and a p99 of 70 ms, 24 servers had no outlier in 30 minutes, before the minimum was added.
On real processes, `test_slow_node.py` detects the throttled node, and moves its managers and logs under a checked load, in 24 s with the cluster's start.
A slow disk has not run on real processes, which have no way to inject it.

## What stands in the way

These counts are from an earlier build, with seed 1 and argument 2.

- **A handover empties the cache and the write buffer.** While the partner boots, more reads reach the slow homes: p99 was 29 to 51 ms in seed 13, against 31 to 34 without any response.
  Handing over only once the partner spins would avoid that, but every cache hit of those volumes would stay slow until then.
- **A partner lacks the writes since its last catch-up.** Their reads go to a log disk that also takes appends. One such server caused 9 to 14 slow reads a second
  for over 100 s, of the 15 that the target allows. A cache of recent records in the logger would remove only the newest of them.
- **Detection, a boot and a spin-up add up to 89 s,** and the disks of one server spin up in turns.

## Stability on hosts with stolen CPU time

On 600 real nodes the first leader marked 30 nodes, its bound, within 50 s. Of those, 27 had at most 16 late samples of 32, and 17 had recovered
6 minutes later. Nodes with 25 to 29 late samples waited for those slots. Each mark and each recovery moved the managers of a node.

The hosts' stolen time in that run, in intervals of 10 s, shows what waiting is worth. The median host lost 0.3 of its 4 cores.

| A host is among the worst 5, and has been among the worst 11 for | Such hosts in 7 minutes | Its stolen cores in the next 3 minutes |
| --- | --- | --- |
| 10 s | 33 | 1.77 |
| 30 s | 19 | 1.95 |
| 60 s | 9 | 2.08 |
| 120 s | 6 | 2.17 |

| Option | Assessment |
| --- | --- |
| A longer window for every node | Rejected: a node that is always late must be left within 30 s. |
| A longer hold time | Rejected: the first nodes to have a burst would keep the bound from the worst ones. |
| **A cumulative sum of late samples, unless nearly all are late** | A node is left once its delays have cost about as much as two minutes at half of the samples. The same sum must return to zero before it gets work again. |
| **Half of the bound for such nodes** | A node that becomes slow for good finds a free slot. |
| **Store the marks** | 1,200 of the handovers followed the election. |

The threshold of 60 follows from the table, not from a measured cost of a handover. The rules have not run on such hosts yet.

They leave the simulated `slow_node` cases as they were, which are detected by the first rule. Two of the slow cases, at `618792e`:

| Seed, argument | Slow reads, %, in seconds 0 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 90 |
| --- | --- | --- | --- | --- | --- |
| 12, 3 | 10 | 6.5 | 1.5 | 1.4 | 1.1 to 1.5 |
| 13, 9 | 10 | 1.7 | 1.6 | 0.9 | 0.6 to 1.3 |

The managers have left 10 ms after the detection, at second 19. For the reasons above, 1 to 1.5% of the reads then stay
slow, against the 1% that a p99 allows. A detection after 16 samples would gain 4 s of the missing 20 to 70, and would mark every burst of 8 s.

## At the size of the target

The runs above have 24 servers, where one node's volumes are over 1% of all reads. The target is for 120. There, with the busiest node made slow and the rules unchanged:

| Seed | Detected after, s | Slow reads, %, in seconds 0 to 20 | 20 to 30 | 30 to 80 | Later | p99 under 20 ms after, s |
| --- | --- | --- | --- | --- | --- | --- |
| 11; partners boot | 19.5 | 6.7 | 3.3 | 2.0 to 2.2 | 0.4 | 90 |
| 12; partners boot | 17.6 | 6.9 | 1.7 | 0.9 to 1.0 | 0.7, as without a fault | 40 |
| 13 | 19.1 | 1.6 | 0.1 | 0.2 | 0.2 | 30 |

The target holds, in seed 11 without slack: its slow reads until second 80 are mostly those of the slow node's own homes, whose partners were off. A faster detection would gain at most 19 s, and mark
more nodes on hosts with stolen CPU time, so it was left as it is. [Keeping the records that clients read](rack-loss.md) lowered seconds 30 to 70 of seed 11 only from about 2.3% to 2.0%. The runs on 24 servers were not repeated.

## Failed loggers

At `b278678`, the power cut of a logger stalled 31 of 38 volumes for up to 19 s, under a load that rereads small writes on 12 servers. Managers have since moved to the servers of their
homes, so only volumes with a home on the failed server lose their write buffers. The same trace, with a power cut of each server in turn:

| Policy | Volumes with a read over 1 s | Cause |
| --- | --- | --- |
| `adaptive` | 0 to 10 | Each also waited for a boot, so it had a home there |
| `always-on` | 0 to 5, for at most 3.7 s | The failover, and then reads of the log |

Nothing was changed for this. The volumes that fail over still queue on the surviving log, and a volume whose manager runs away from its homes would too.
A cache of log reads in the manager was rejected by calculation: it would need 25 s to pay off, and the queue is gone by then.

## Reads that wait for a boot

1,024 waiting reads filled their connection, and the gateway then read no write. Cancelling and parking them was rejected: the manager would still
execute each abandoned read after the boot. They now move to a second bound and keep their memory. On real processes, a write behind 3,000 waiting reads
had no reply for 30 s at `eeff6f2`, and now passes them. It waits about 1 s for each 1,024 reads that arrive together. A client's own queue depth can still stop its writes.

## Disks of servers that are off

The check of a server is now due after 11 hours instead of 72, which leaves an hour for 300 checks that are due together. By calculation that costs 0.4 W
and 2.2 start/stop cycles a day, only on servers that no catch-up boots. A catch-up that is half due shares the boot. The energy of a week was not measured again.
