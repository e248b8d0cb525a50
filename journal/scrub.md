# The scrub

## Problem

Each manager read 1 MiB of its volume every 30 s over the network: a year for each TB. It skipped sleeping disks,
forgot its position at each failover, and its timed-out reads piled up in the nodes.

## Decisions

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Progress | A time and an offset for each home | One cursor for each disk. At an even pace, the start of its last complete pass is up to two periods old, so it proves no useful age. |
| Pace | Homes start evenly over 70% of the period | Starting at an age. The homes of a new cluster would all be due on the same day. |
| Who wakes a disk | The controller, at 85% | The node. It knows neither caps nor the cycle budget, and cannot boot itself. |
| Disks that take appends | Skipped until 85% | Always skipped. A core disk can take appends for the whole period. |
| Repair | The manager stores the home as damaged before the node forgets the range | Pausing the scrub until the range is intact. A range without any copy would keep its server on for ever. |

## Measurements

Virtual time, `office-week` at a load factor of 0.03, seed 1:

| Run | Result |
| --- | --- |
| 12 servers, a week | 12.6 TB scrubbed of the 22.4 TB that 7/30 requires. The rest is charged as 0.14 of 58.4 kWh. |
| 6 servers, 50 hours, without and with the scrub | Read p99 13.30 and 13.37 ms; 9.470 and 9.464 kWh; 29 and 38 s of CPU for 1.2 TB |

A real node with 968 homes and a period of 120 s had 43 MiB after five minutes.

A week is too short for any home to become urgent, so sleeping disks are not yet scrubbed, and homes without any write never are.
That is the shortfall. In 63 days on 9 servers, with every home written and ten of 12 volumes idle, the oldest verification
was 25.7 days old, and 33.4 TB were scrubbed where 32.5 TB are required.
