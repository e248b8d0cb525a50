# Home format 3

## Problem

Format 2 had a checksum for each 512-byte sector: 6.7 GB a disk, so a random read needed a second access for its
page. The disk model charged nothing for that. Charging it raised read p99 at peak from 15-16 ms to 23-24 ms. The
format also assumed that a power cut tears only 512-byte sectors, and that zeroing is free.

## Layouts

Timing prototypes, 12 servers, one weekday:

| Layout | Read p99 at peak, ms | Saving | Upgrade |
| --- | --- | --- | --- |
| In place, a checksum for each 64 KiB in memory (chosen) | 16.7-17.0 | 61.0% | Reads only checksums |
| A checksum page beside each 256 KiB | 16.9 | 60.8% | Rewrites all data |
| Checksums inside each unit, which miss lost writes | 16.7 | 61.1% | Rewrites all data |
| Copy-on-write | 20.5 | 45.6% | |

The unit checksum is a weighted sum of the old sector checksums. The weights 1, 2, 3... would confuse equal
sectors at positions {1, 4} and {2, 3}, so they are pseudo-random. They are differences of a hash, so a run of equal
sectors, such as a tag of the simulator, takes constant time without a table.

## Writes to part of a unit

Both homes can tear at once, and the log holds only the client's sectors. These options were reasoned, not timed:

| Option | Verdict |
| --- | --- |
| Journal the whole unit | 64 KiB for a mean write of 12 KiB. A journal short enough to read at a mount fills after 32 writes. |
| Journal the new sectors with the final checksum | Saves one record a pass. But readers of the rest of the unit wait for a background write, and every mount repeats the last batch. |
| Journal a mask of the overwritten sectors and the checksum of the others (chosen) | A few bytes, plus the partly overwritten physical sectors. The same mask lets a write succeed in a damaged unit. |

The write reads the whole unit first. Reading only the replaced sectors gained the prototype 0.3 ms of read p99. But
it cannot notice damage, so reclaim would truncate a record whose copy in that home is unreadable.

## The upgrade

Combining old checksums has a trap. A power cut under format 2 leaves single torn sectors in both homes. Their whole
units would fail the new checksum, and no log holds the other sectors. So the old tree is kept, and locates the
damage in any unit that format 3 has not changed. The old checksum area had 1/2,000 of the region unused in each
half, which holds all new structures: the upgrade overwrites nothing, and a full disk needs no space.

## Costs

`office-week`, 12 servers, 0.6 hours from hour 58, seed 1, development builds on a busy host:

| | Format 2 | Format 3 | Format 3 on the strict drive model |
| --- | --- | --- | --- |
| Read p99, ms | 16.8 | 15.8 | 16.7 |
| Background accesses | 0.94 million | 2.33 million | 2.53 million |
| Simulator CPU, s | 19.6 | 24.1 | |

The first two columns have free checksum I/O. Reclaim reads before it writes, which more than doubles its accesses
and is most of the simulator's slowdown. With format 3 the policy also spun up 24 more disks in this run, for second
homes, so its read p99 is not a like-for-like gain, and disk energy rose from 0.252 to 0.278 kWh. Three simulated
minutes at peak on 600 servers take 4.5 GiB.

Hash maps in place of the sorted vectors of unmerged changes and the tree of masks made the extent store's code
slower: 18,300 profile samples against 16,000, of 128,000. Checkpoints then have to sort.

Random 4 KiB requests a second on `passthrough`, 512 MiB of data, a 16 MiB cache, three alternating rounds on an
overloaded host:

| Unit | Read, depth 1 | Read, depth 32 | Write, depth 32 |
| --- | --- | --- | --- |
| Format 2, before the device layer | 2,638-3,320 | 23,098-25,310 | 5,278-9,223 |
| 4 KiB (chosen for devices without seeks) | 2,716-3,983 | 21,649-27,539 | 7,710-8,405 |
| 64 KiB | 2,589-3,088 | 16,427-21,283 | 6,397-6,439 |

With 4 KiB units the memory budget holds the pages of 1/16 of a disk, and a miss costs a second access.

A home with 1,024 scattered blocks of 4 KiB now takes 64 MiB, and so does its copy; format 2 took 4 MiB and 517 MiB.
A bit for each 4 KiB would avoid the padding, but needs half as much memory again.
