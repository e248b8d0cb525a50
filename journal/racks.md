# Racks as a constraint

## Problem

In 0.1.0 a rack was only a cost. On 12 servers in three racks the whole core was in the first rack, so every
log pair was too, and its loss destroyed acknowledged writes of a volume with three replicas. Placement
mirrored the first rack to the second, and beyond 67% full it mirrored the third rack to itself.

## Decisions

**The permission for a pair within a rack is a flag in each `NodeRecord`.** A manager already reads both
members' records and compares their revisions when it opens a stream, so a revocation is atomic with that.
A cluster-wide record would need another read and comparison. A flag in the directive alone is not committed,
and a deposed leader could send it. The price is one write for each node of the rack. Neither was built.

**A server that is off has not failed.** It must first fail to boot. If no second rack runs, all servers of the
other racks boot together, since one boot timeout is 110 s. Two racks keep two core servers each, so that one
crash does not stop writes for a boot.

**Placement.** Taking mirrors from the rack with the most empty servers is exact only in whole servers: three
racks of one server would stop at 67%, and of three at 89%. So a rack with half of all free bytes also gets a
home of every run. Three equal racks of 1 to 30 servers now fill to 97% in the unit test.

**Old clusters need evictions.** At 78% the two mirrored racks are full, so no home can leave the third. Other
runs first move a home into it. Six real nodes that 0.1.0 had filled to 78% were separated in 85 s.

**A repair that does not fit shortens the run's list of disks.** The manager then drops the lost home and
truncates without a new rule. New writes of that run end on one machine, as its old data already has. The
alternative keeps them in two logs until those fill and refuse the writes of every volume. The first version
waited for `controller.repair_delay_seconds` unless the node pinned logs. A removed node reports no pending
bytes, so writes timed out first. It now waits one minute.

## What the fault simulation found

- The manager dropped a lost home, which holds back truncation, as soon as any other copy started, also one in
  the rack of the remaining home: 4 of 3,000 seeds.
- After that fix it still relied on a replacement whose commit could fail: 1 of 20,000 seeds.
- It also took any placement within a rack as permission to drop that home, even a placement within the home's
  own rack while all readable homes were in another: seed 3245155 at 25ce998.
- The first checker accepted a relaxation if the other racks had ever failed or been drained. It missed
  `drain-into-one-rack` in 1,000 seeds. With a recent failure required, 20 catch it.
- The second checker exempted a rack for the rest of the seed after any relaxation, so a permission for log pairs
  also excused homes. It saw seed 3245155 only because the relaxed rack was the other one. An exemption now covers
  one run. It ends by revisions, not after a time, since a manager can act on an old placement for a whole outage.

## Energy

`simulate --workload office-week --nodes 24 --start-hour 67 --hours 8`: one night in virtual time, `sas-10k`,
at 3ad9852, before the strict drive model. Disk kWh; 288 idle disks take 10.6.

| Variant | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| One rack | 3.30 | 3.26 | 3.44 |
| **Three racks** | 3.25 | 3.33 | 3.52 |
| Three racks, with a core in all three but not interleaved | 3.29 | 3.41 | 3.44 |
| Three racks, where servers of resident volumes may exceed their rack's share | 3.25 | 3.33 | 3.40 |
| Three racks, without the costs that spread log groups over racks | 3.25 | 3.33 | 3.51 |

Racks cost 0.3 points of saving on average, from -0.5 to 0.8. Whole-cluster energy changed by -0.4%, 4.2% and
3.9%: in two seeds nearly one more server was powered. No variant gains more than the seeds differ, and both
looser cores failed the shed reserve gate in seed 3.

## Rack loss

`rack-loss` at 3ad9852 with 16 GiB disks and 1% to 2% of the load lost no write on 24 and on 90 servers, and
left nothing unreclaimed. Reads waited up to 15 minutes for a slot under the cap, and three on 24 servers timed
out. The partition outlasts the repair delay, so most of a rack is copied although it returns. Only a repair
within one rack is reverted.

After the partition, servers that booted for a forced reclaim powered off again before it began. They now get a
reclaim turn. On 90 servers, power-offs in those ten minutes fell from 142 to 30; the drive model changed too.

### A rack that is lost during repairs

With full-size disks, 24 servers at 3ad9852 lost nothing, but ended with 6.8 million single-copy ranges, no
unplaceable one, and 962 MB unreclaimed. Small disks hide this, because the copies that follow the partition
end before the rack is destroyed. Slow disks reproduce the single copies in about a minute:

```
simulate --workload rack-loss --nodes 12 --disks-per-node 2 --start-hour 57.9 --hours 4.6 \
  --load-factor 0.01 --set disk.capacity=64G --set disk.transfer_mib_per_second=3
```

At 5 MiB/s with 32 GiB disks the run passes. At 1 MiB/s the nodes declare their disks failed.

**The planner ignored the source of an unfinished move.** Take a run in racks A and B whose home in A is moving
to C. When B was destroyed, the planner searched for new space, or shortened the run to C alone. The manager
correctly never drops the only home in a second rack, so A stayed outside the placement: its space was neither
used nor freed. The audit counts such space as free, so it accepted hardly any run as unplaceable. The planner now
reuses that home. The audit stays strict: counting the space as used would have hidden the leak.

| | 25ce998 | With reuse |
| --- | --- | --- |
| Runs shortened | 126 | 95 |
| `single_copy_write_count` | 6,606 | 0 |
| `unplaceable_write_count` | 207 | 6,409 |

In the policy test on 24 full-size servers, where no copy ends before the loss, 1,538 homes were left outside
their placements; now none is.

**The simulator counted only completed copies as progress.** Concurrent copies share a disk and end together:
eight of 1 GiB at 3 MiB/s made both the final reclaim and the audit time out. A run that waits for its copy keeps
its new writes in the logs, which probably explains the 962 MB. Both waits now also count copied bytes, so the
metered final reclaim can be hours longer. The full-size run was not repeated.
