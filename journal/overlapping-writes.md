# Overlapping writes without a wait

## Problem

The gateway held a write until every overlapped one was resolved, so a sector took one write for each commit latency. At full size 6% of the writes waited, for 28 ms on average.
That run has volumes of 1/16 of their size, which exaggerates it: at their real size, the simulator's `gateway_queue` has a mean of 0.02 ms.

## Options

The order within an epoch is easy. The hard case is a failover: the next manager does not know which write IDs were applied.

| Option | Result |
| --- | --- |
| Resend all in order | A reader on another gateway can see the second value and then the first. This is the mutation `resend-replaced-sectors`. |
| Store write IDs in log records | Not built: a format change, and a table that must survive truncation. |
| Merge the waiting writes of a range | Not built: it still takes two round trips, and does not help partial overlaps. |
| A request lists the IDs that it follows | Replaced by one flag that means all lower IDs. They have normally arrived, and the manager's check is a cursor. |
| The next epoch gets only the sectors that no successor overlaps | Chosen. [The protocol](../docs/design/protocol.md#overlapping-writes) has the invariants. |

The fault simulation sends a successor in 99% of its seeds, and omits sectors in 57%. **500 seeds did not catch the mutation**, probably because the resent writes commit together.
A unit test does, and so did [readers on real processes](review-of-overlapping-writes-and-relayed-reads.md).

## Gain

Release builds, three alternating runs. fio ran for 1.5 s against `passthrough` disks on 12 idle cores.

| | Before | After |
| --- | --- | --- |
| 4 KiB writes/s at depth 32, Zipf 0.99 | 15,442; 15,582; 16,327 | 25,261; 23,959; 22,554 |
| The same, uniform | 19,733; 18,776; 20,174 | 18,878; 19,845; 18,336 |
| Write p99 of [the office load on 144 nodes](log-groups-by-manager.md#measurements), ms | 17.6; 16.8; 18.0 | 14.8; 14.0; 14.8 |
| Simulated write p99 at real sizes and a round trip of 4 ms, seeds 801 to 803 | 62.0; 89.9; 64.0 | 63.0; 85.7; 63.4 |
