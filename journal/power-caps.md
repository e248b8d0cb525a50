# What a cap gives up, and in which order

## Problem

Under a hard cap every boot needs a power-off first, so a plan that is merely slow without a cap can
deadlock with one.

## Findings

The first two came from reading the planner, and each has a unit test.

- **A draining last home.** The planner treated a draining node as already off and planned its partner. The
  controller would not let it go before the partner had booted, nor boot the partner before it had gone.
  Under a cap, a draining node now counts as a powered home.
- **One slot, many backlogs.** Among nodes with urgent backlogs the running one was preferred, and new
  writes kept it urgent. A node whose backlog is younger than 30 s (2 minutes in the run below) now yields to the oldest backlog.
  This gained nothing measurable in a 6-hour 20% shed (24 servers, 3% load, `512M` logs, seeds 1 to 3): both
  versions refused no write and had the same p99, because routine turns already rotated the slot.
- **Second homes** with the fewest reads are shed first. Its effect alone was not measured.
- **Watt caps** assumed half-busy disks, which a load peak would exceed. They now assume that every disk with
  homes is active. The price is unused headroom: a 793 W cap on 10 real nodes peaked at 641 W.
- **Failed reads in `power-cut`** looked like a recovery bug. They are reads issued at the start of an outage
  that lasts longer than `manager.request_timeout_seconds`. At 5% load, seed 1 had 3 with a warning and 101
  without; with the timeout at 1,200 s it had none. The default was left alone. At full load the
  unwarned run also failed reads after recovery, which this does not explain.

## Refused writes in a 15-minute shed

A trace on 10 servers with `64M` logs, which fill in about 4 minutes, has two 30% sheds. The changes are
cumulative; none was measured alone, and other commits landed between the rows.

| Change | Refused writes |
| --- | --- |
| None: the only free slot had become a log host, and full logs cannot be drained | 8,721 |
| Under a cap, keep logs and managers off nodes that serve no volume | 8,315 |
| Hold one more reserve server if the logs would fill within an hour | 4,701 |
| Treat every backlog as urgent once one log is 90% full | 4,619 |
| Protect repair targets (a wrong guess, removed again) | 3,024 |
| Never exchange a logger for a reclaim turn | 3,655 |
| Let a turn finish: nodes were powered off 3 s after their boot for the next one | 0 |

The last cause was found by printing the planner's ranks, after two guesses from the event log.

## Not solved

A shed of exactly the reserve can leave only servers that are being read. Then no server can take a
reclaim turn, and the cap lasts only as long as the logs: `512M` logs filled after 3.3 hours at 3% load.
Exchanging a serving server for its partner would stall its reads for a boot, and needs free log space to
drain it first.

## A shed that waits for a drain (open)

`solar-day` seed 2 at `96e2c72`: the 19:30 shed took 120.2 s. At 19:28 a former core node, n19, had begun to
drain its logs. The cap planner counts only nodes that are planned on, so it took n19 as off, and let n16
finish a boot for a reclaim turn. Aborting that boot would have met the cap in 7 s. The likely fix is to
count a draining node that still has streams as powered while a cheaper node can go. It is untried.
