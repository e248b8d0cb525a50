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
  writes kept it urgent. A node whose backlog is younger than 2 minutes now yields to the oldest backlog.
  This gained nothing measurable in a 6-hour 20% shed (24 servers, 3% load, `512M` logs, seeds 1 to 3): both
  versions refused no write and had the same p99, because routine turns already rotated the slot.
- **Second homes** with the fewest reads are shed first. Its effect alone was not measured.
- **Watt caps** assumed half-busy disks, which a load peak would exceed. They now assume that every disk with
  homes is active. The price is unused headroom: a 793 W cap on 10 real nodes peaked at 641 W.
- **Failed reads in `power-cut`** looked like a recovery bug. They are reads issued at the start of an outage
  that lasts longer than `manager.request_timeout_seconds`. At 5% load, seed 1 had 3 with a warning and 101
  without; with the timeout at 1,200 s it had none. The default was left alone.

## Not solved

A shed of exactly the reserve can leave only servers that are being read. Then no server can take a
reclaim turn, and the cap lasts only as long as the logs: `512M` logs filled after 3.3 hours at 3% load.
Exchanging a serving server for its partner would stall its reads for a boot, and needs free log space to
drain it first.
