# Read latency on 600 real nodes

## Problem

The first run of 600 node processes, on 30 virtual machines, held 90,000 requests/s with a read p99 of
61 s. The simulator gives 14.4 ms on 48 servers, which leaves 5.6 ms for everything that it does not model.

The machines' network is a user-space tunnel. An echo test between idle machines gave a median round trip
of 2.3 to 2.9 ms and a p99 of 4 to 9 ms, and cost half a core at 2,000 round trips a second. The reference
network takes 0.2 ms. A read of a home took three round trips, and one `replay` process sent all the load.

## Changes to the benchmark

- Each host runs its own client and gateway (`office_load`), and the histograms are merged.
- `replay --max-request-size` truncated requests, which broke sequential runs: 56% of the reads reached a
  disk. Dividing every offset, length, cache and block by 16 keeps the locality.
- Volumes are striped over 12 disks and not spread. Spreading takes hours and copies real zeros.
- Data is on tmpfs. Disk I/O of these machines appears to stall their network.

## Steps on 48 nodes

Eight machines of 3 cores, about 7,000 requests/s, two or three minutes. Each row is one run and adds to
the row above, unless it says otherwise. Time stolen from a machine varied from 0 to 70% of a core between
runs, so small differences mean nothing.

| Step | Reads over 20 ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- |
| Clients on any host | 5.2 to 6.0% | 34 to 36 | 118 to 138 |
| Each client on the host of its volume's manager | 1.6 to 1.8% | 23 to 26 | 81 to 98 |
| Data on tmpfs | 1.1 to 2.0% | 21 to 27 | 51 to 91 |
| Colocated managers, reclaim at 16 MiB/s, barrier timeout of 8 ms | 0.3% | 15 | 29 |
| The same with clients on any host | 3.0% | 26 | 82 |

The three changes of the fourth row were not measured apart. They came from a trace of the slow reads: of
those over 30 ms, about 70 were slow at the disk, 1,170 between manager and home, and 940 in the barrier.

**Wrong guess:** scrub reads of 1 MiB were suspected of blocking the tunnel. With 16 times fewer, p99.9 was
still up to 195 ms on some hosts. Sampling the interface every 100 ms showed the cause. A full write buffer
starts reclaim to 24 disks at once, which sent up to 14 MB in 100 ms, and the slow reads coincided with those
bursts. `manager.max_reclaim_mib_per_second` spaces them out.

`policy.colocate_managers` removes the hop from manager to home. It was expected to cost cache hits. In
three simulated morning hours on 24 servers (seed 1) it gained instead: 31.1% of the reads reached a disk
against 33.5%, and p99 was 16.0 ms against 16.8. It stays off because it has not run a whole week, and
because a small cluster would use the cache and processor of only its first server.

## Steps on 600 nodes

The settings that gave 15 ms on 48 nodes gave 45 ms on 600.

| Machines of 4 cores | Change | Read p50, ms | p99, ms | Over 20 ms |
| --- | --- | --- | --- | --- |
| 60 | | 12.9 | 45.0 | 22% |
| 50 of those, without 10 with much stolen time | Log groups spread over racks; overlapping barrier rounds | 6.1 | 22.2 | 1.5% |
| 100 new ones | `manager.append_interval_ms=4` | 5.0 | 17.2 | 0.5% |

**Log groups.** They chose the disks with the fewest reads. With striping, all disks of a quiet server are
quiet, so a few servers took several groups each. Six hosts received 15,000 to 23,000 packets a second, and
most about 3,000. The group count also followed a two-minute average, because only the byte rate had a fast
estimate. After both fixes the highest rate was 11,800.

**The barrier.** Rounds ran one at a time, so a read waited for up to two, each as slow as the slower
logger. The timeout of 8 ms, which had helped on 48 nodes, now also abandoned rounds just before they ended.
Rounds now overlap after 2 ms, a round of over 6 ms selects the other pair, and the timeout is twice the last
round and at least 12 ms. On a fast network none of this is triggered.

**Processor time.** In the second run most hosts had under 0.7% of slow reads. The rest came from episodes
on single hosts, which lost up to 1.4 cores to other tenants or had runnable tasks waiting 46% of the time.
`manager.append_interval_ms` and more machines reduce the load of each. They were not measured apart.

With all three settings on, seeds 1 to 3,000 of the fault simulation pass.

At twice the load, p99 was 25.8 ms. The six worst hosts had 11% to 24% of slow reads. That run began 16 s
late with a backlog, and its steps lasted one minute, so the limit between 95,000 and 122,000 is not known.

## Scaling from 4 to 16 machines

Reads first scaled at 82% of linear. After the transport was tuned, every size was faster, but 4 machines
gained most (70,000 to 117,000 reads/s, against 228,000 to 314,000), and the ratio fell to 67%. A quarter of
the small cluster's volumes bypass the tunnel. `--remote-only` was added after that result, to test this
explanation, and gave 85%. Both series are in the docs.

## Not fixed

- Volumes that start together reach `manager.lazy_reclaim_age_seconds` together. In the second run, 16% of
  the reads were slow in the 10 s after second 900, and the pages of the new homes filled the tmpfs of two
  hosts. The two effects were not separated. The first interval now differs between volumes; this run was not
  repeated for that.
- Creating a volume rebuilds the space map, so the rate falls to about 30 a second at 2,400 volumes.

## Memory over an hour

The first soak summed all processes and showed no clear trend. By role, only etcd grew: its three members
went from 127 to 151 MiB in 51 minutes. Each keeps up to `--snapshot-count` plus 5,000 Raft entries in memory,
and at 2.4 entries a second that took 104 minutes to reach. The count is now 1,000 instead of 10,000.
In the next run, etcd stayed between 164 and 167 MiB from minute 42 to minute 70. Its database file gained two
pages just after minute 60, when the controller stores the volumes' histories; that cause was not confirmed.
