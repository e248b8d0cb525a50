# Snapshot schedules

## Problem

A daily snapshot of each of 30,000 volumes needed a script, which had to pace itself, survive leader changes, and know which snapshots it
may delete. [The manual](../docs/guides/snapshots.md#schedules) describes the result.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which volumes | A field of each volume: setting it on 30,000 volumes needs a script again, and a new volume starts without protection | Up to 16 named schedules with patterns, in one record |
| Who runs it | The managers: a snapshot and its store change the `VolumeRecord`, which only the leader writes | The leader, with a queue ordered by due time |
| Progress | The newest scheduled snapshot: deleting it would take it again, so no volume could be emptied for its deletion. A cursor over all volumes: one that fails holds it back or is skipped. | The last slot of each schedule in the volume's record, in the snapshot's commit |
| First snapshot | At once: a new volume's import would preserve every unit, and a new schedule would start a burst | At the next slot. That needed the volume's creation time, or a leader change could skip the slot. |
| Retention | By age: a clock that jumps forward, or a week of failures, deletes everything | By count, in the order of the commits |
| Open exports | Entries in etcd, as for volumes: a snapshot's handshake would need a commit, and a dead gateway would pin snapshots up to the limit of 64 | Holds at the manager, which expire. They use clocks, but a lost hold only fails reads, as `snapshot delete` does. |
| Events | One for each snapshot: 60,000 a day would evict all others from the ring of 8,192 | Only failures |

The check for a clone of the snapshot visited all volumes at each deletion. The leader now keeps the set of unfinished clones.

## What failed

The first test with real processes never saw a snapshot expire. `cluster.time_scale` does not scale the wall clock, so the shortest interval, then a
minute, was a real one. It is now 5 s.

## Results

[Scale](../docs/evaluation/scale.md#the-control-plane) has the rate of first snapshots. The fault seeds run no schedule. Tests on virtual time replace the
leader at twelve instants of a burst of cuts, and cut the power for several slots.
