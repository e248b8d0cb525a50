# Reclaim to a replacement home, and the revert of a repair

## Problem

A lost home held back truncation until its run was copied. A volume copies a few runs at a time, and all runs share its
streams, so the last run pinned the logs for hours and writes were refused. A server that returned just after the repair
delay was copied anyway.

## The constraint

Once truncation passes the lost home, new writes are only in the surviving home and in the replacement. The lost server may
merely be down, so the fault model still allows the destruction of the survivor. The lost home and the partial replacement
must then form a complete copy, which needs an exact and durable record of the replacement's valid ranges.

| Record of the valid ranges | Verdict |
| --- | --- |
| A list in the `VolumeState` | Unbounded under random writes. A coarse list would need a copy of each whole granule before truncation. |
| A sector bitmap in the extent store | A new structure of 6.5 MB for each run, with its own crash consistency. |
| The written units of the checksum table | Chosen. They are already durable and tied to the watermark. Reclaim fills a missing unit from the survivor, which costs that disk one read. |

A trim makes units unwritten, so whole trimmed extents go into a bounded list in the `VolumeState`, and the rest is written as
zeros.

## Wrong guesses

- "A write always makes its unit written." The extent store left a unit of zeros unwritten, so a catch-up would have kept the
  old data.
- "The watermark detects any rollback." The copy raises no watermark, so a disk that was rolled back to the middle of it would
  have served zeros. The home is now marked incomplete on its disk.
- "Enough readable homes make the bypassed one unnecessary." A migration of the survivor gave two readable homes in one rack
  (seeds 63021172 at `7bede5c` and 63602831 at `b06b06e`). It now stays until every desired home is readable.
- The fault simulation required a readable home in every run. 8 of 20,000 seeds destroyed the last one while another was bypassed.
  The check now accepts a bypassed home with its replacement; those seeds then pass every read check.

## When to bypass and when to copy

A bypass at once would make every short outage end in a catch-up. It therefore waits until the home pins much data or old data.
An early repair, which filling logs cause after 10 s, adds only the replacement: otherwise the rack's longer delay would never
apply to a busy cluster. That also gives the fault simulation a long window, since its volumes are copied in milliseconds. Of
1,500 seeds, 874 reclaim to a replacement, 243 bypass a home and 92 catch one up.

## Results

Virtual time, 8 servers, `sas-10k`, at `e2686c0`:

| Case | Before | After |
| --- | --- | --- |
| A volume writes 50 MiB/s, and all disks of its second server fail | Writes refused for hours | None of 392,040 refused; the longest takes 50 ms |
| A server returns one minute after the repair of 1 TB has begun | All of it copied | Reverted 6 ms after the boot; 0.00044 kWh of background I/O |

## Open

A replacement that fails in its turn pins the logs until its successor is complete, because no second bypass is built. A
catch-up also copies back what the bulk copy of that run had already written.
