# What release 0.4.0 costs without disk delays

The changes for rotating disks were measured on a host that was too busy for `passthrough` rates. This comparison ran afterwards on an idle
machine with 32 cores: `benchmarks.throughput --scenarios uncached 16-volumes --without-ceph --rounds 1 --seconds 3 --warmup-seconds 1`,
three alternating runs of each release build. Cells are the median requests/s, with the range.

| Load | `b278678` | `b5c9eba` | Outcome |
| --- | --- | --- | --- |
| 4 KiB read, depth 1 | 7,721 (7,519-7,919) | 4,506 (4,357-5,264) | **42% slower** |
| 4 KiB read, depth 32 | 65,053 (60,656-68,992) | 65,539 (59,261-69,368) | |
| 4 KiB write, depth 1 | 2,645 (2,532-2,743) | 2,013 (1,970-2,395) | **24% slower** |
| 4 KiB write, depth 32 | 20,690 (18,447-23,227) | 19,416 (19,323-24,360) | |
| 4 KiB mixed, depth 32 | 27,921 (24,374-28,931) | 27,109 (26,843-29,462) | A third more CPU time |
| 1 MiB read, depth 32 | 1,770 (1,625-2,181) | 1,695 (1,679-2,200) | |
| 1 MiB write, depth 32 | 435 (427-457) | 487 (420-510) | A fifth less CPU time |
| 16 volumes, 4 KiB read | 159,151 (138,914-186,472) | 193,145 (118,765-194,830) | |
| 16 volumes, 4 KiB write | 60,403 (54,622-60,880) | 45,048 (41,285-46,136) | **25% slower** |
| 16 volumes, 4 KiB mixed | 96,764 (72,734-100,783) | 59,598 (48,763-62,318) | **38% slower** |

The four losses lie outside both ranges. None is diagnosed. The candidates, by reading, are the gateway's barrier, which adds two calls to
each read at depth 1; the new polling rule; and the placement of managers and log groups, which decides how many hops are local.
Each needs its own alternating runs.
