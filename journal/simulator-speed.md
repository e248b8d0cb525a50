# The simulator's speed

## Problem

A week on 24 servers is 794 million requests through the real gateway, manager, logger, extent store
and disk code. We planned on 2 µs a request, or half an hour a week. The first version took 11 µs in a short run.
The final one takes 8 µs over a whole workday, so that plan was wrong by a factor of four.

## The limit is memory latency

The profile is flat: no source line has more than 2.4%. The test machine is an AMD EPYC virtual machine
with 1 MiB of L2 a core and a shared L3. A dependent random load costs:

| Working set | 256 KiB | 2 MiB | 4 MiB | 16 MiB | 1 GiB |
| --- | --- | --- | --- | --- | --- |
| ns | 6 | 16 | 42 | 137 | 214 |

At 140 to 210 ns a miss, 2 µs allow about ten misses and no computation. A request passes about eight
events in four processes, and touches the redirect map, the block cache, two log indexes, the checker and
later two homes. Those accesses also evict the small per-volume objects, so even the lookup of a manager
shows as 1% of the profile. The machine has no hardware counters; this is inferred from where samples land.

The largest shares at hour 1.3 of a peak were the redirect map (12%), the virtual files and the checker
(8%), payload handling (6%), the timer heaps (4%) and the block cache (4%).

## What each change gains

These runs alternated on one virtual machine. Each is 15 minutes of peak load on 24 servers, 3.24 million
requests, including the setup, the final reclaim and the audit.

| Build | Seconds |
| --- | --- |
| Release (link-time optimization, huge pages) | 30.0, 30.8, 30.4 |
| Profile-guided, for x86-64-v3 | 23.6, 25.7, 29.2 |
| Profile-guided without huge pages | 32.0, 33.6, 29.9 |

The two builds print identical reports. On the shared host, one binary varied from 22 to 34 s.

- mimalloc with huge pages instead of glibc: 35 s instead of 44 s of CPU, in one pair of early runs.
- A payload without a container for one segment, stacks of freed blocks in front of mimalloc, prefetching
  in the virtual files, in-place tag pages and a branch-free timer comparison each removed or shrank a
  profile entry of 1 to 4%. I could not measure them one by one: the noise was larger, and the
  product changed between builds.
- The stacks of freed blocks first used 16-byte size classes and corrupted the heap. mimalloc defines the
  nothrow `operator new` and rounds to 8 bytes. I had pushed after the unit tests, which do not link the
  allocator.

## Rejected on paper

- Parallel discrete-event simulation. The lookahead is the 0.1 ms network delay, in which 24 servers
  receive 0.36 requests.
- The checker and the generator on a second thread. They are about 10% of the profile, and cores were
  scarcer than time.
- Symbolic home reads that another thread resolves. I estimated 30%, but the check would depend on
  tracking what every cache still holds.

## The second attempt at 250,000 requests/s

Cachegrind with a 1 MiB last-level cache counted 14.4 billion instructions, 222 million instruction cache
misses and 49 million last-level misses for 489,000 requests at peak. A quarter of the instructions zero new
homes, once. Apart from that, no function has over 5%. At some 20,000 instructions and 450 instruction cache
misses a request, no local change doubles the speed, but code layout matters.

Each row is 24 minutes of peak load on 24 servers, about 5.2 million requests, and includes the rows above
it. Three copies of the sequence ran side by side on one virtual machine, so drift of the host affects
the rows unequally. All reports were identical.

| Build | Seconds |
| --- | --- |
| Release | 41.0, 40.0, 41.9 |
| Prefetch the redirect map's leaf when a write is sent and during scans; a 24-byte table of request sizes | 41.0, 34.1, 33.1 |
| Profile-guided | 37.7, 36.4, 29.9 |
| BOLT | 26.8, 32.2, 35.6 |
| Hot code in huge pages | 23.3, 27.5, 27.5 |

That is 190,000 requests/s, and the aim is missed. Longer runs are slower, since the maps grow.

600 servers run at 30,000 to 55,000 requests/s with the same flat profile. I infer that the state of 2,400
volumes, and of the requests in flight, no longer fits the cache. The two costs that did grow quadratically
are in [large-clusters.md](large-clusters.md).

## The third attempt: overlapping the misses

On 100 servers, about a third of the samples were on the first access to some per-volume object. I expected
to recover 20% by loading those objects together, and got about half of that. The aim is still missed.

One binary varies by 25% from minute to minute here. Variants that run at the same time, pinned to one core,
see the same host: 17 copies of one binary differed from their core's reference by at most 0.7%. Sharing a
core also evicts the cache more often, so this method probably overstates what prefetching gains.

The rows are at peak on 100 servers. The first group switched one change at a time, in three runs.

| Change | Gain, % | Kept |
| --- | --- | --- |
| Prefetch the caller's future when a response is sent | 1.5, 2.0, 1.8 | Yes |
| The log writer's appender, stream, disks and coroutine frames, on a write | 1.2, 1.5, 1.0 | Yes |
| The same on a read | 0.6, 0.2, 0.8 | Yes |
| The placement run | 0.6, 0.6, 0.8 | Yes |
| The logger and its stream | 0.3, 0.6, 0.1 | Yes |
| The whole manager on arrival | 0.1, 0.4, 0.1 | Yes |
| The manager again on an acknowledgement | -0.2, 0.3, 0.4 | No |
| The runs before a volume report | -0.4, 0.1, 0.2 | No |
| The gateway's session, the disk, cached blocks and pins | Each within the noise; 2.1 together | Yes |

| Change | Gain, % | Kept |
| --- | --- | --- |
| Flat lookups of managers, epoch fences and runs, with most of the hints above. Not measured alone. | 8.0, 6.2 | Yes |
| Profile-guided at `-O2`, without unrolling and vectorization | 1.8, 1.4 | Yes |
| No PIE or PLT, and whole-program devirtualization | 0.8, 0.3 | No |
| `[[clang::coro_await_elidable]]`, which nests coroutine frames | 0.6, 0.4 | No |
| Temporal instead of non-temporal prefetches | 0.0, 0.1 | No |
| A timer wheel instead of the heaps | None: 4.1 to 5.2% of the samples, against 3.4 to 4.0% (24 servers) | No |
| Two levels of dense keys instead of the redirect map's B-tree | None: 8.7% of the samples, against about 7% (24 servers) | No |

Memory latency is not the whole limit. With one release build, 4 servers ran at 158,000 to 175,000 requests/s
while 24 ran at 125,000 to 132,000. Even a sixth of the per-volume state does not reach the aim.

These runs alternated on one virtual machine, with all seven rows at once. They start on Wednesday 10:00.
The product also changed between the commits; batched volume creation shortens the setup of 600 servers.

| Servers, hours, policy | Build | Seconds at `f61b5c7` | At `89eebbf` |
| --- | --- | --- | --- |
| 24, 0.6, `adaptive` | Release | 60.9, 59.3, 51.8 | 55.1, 70.7, 50.3 |
| | Profile-guided | 53.7, 51.4, 45.3 | 46.6, 58.7, 44.8 |
| 24, 0.6, `idle-timeout` | Release | 80.4, 83.4, 86.2 | 71.0, 78.0, 68.9 |
| | Profile-guided | 67.2, 87.5, 69.0 | 64.3, 81.3, 59.6 |
| 100, 0.1, `adaptive` | Release | 57.6, 58.8, 50.9 | 53.0, 53.5, 43.3 |
| | Profile-guided | 50.6, 75.1, 58.6 | 44.0, 51.2, 43.9 |
| 600, 0.01, `adaptive` | Profile-guided | 72.5, 73.6, 58.0 | 59.9, 61.4, 50.4 |

The median CPU time of all rows fell by 11%. For `adaptive` on 24 servers the gain is within the noise.
`idle-timeout` has no single slow function: its eager reclaim adds home writes and home table updates.

## The fourth attempt: the device layer and home format 3

The aim was the speed of 0.1.0, and it is missed. The loads are `office-week` on 12 servers with seed 1, at
peak (`--start-hour 58 --hours 0.6`) and at night (`--start-hour 48 --hours 4`), and `rack-loss` on 6 servers
(`--start-hour 57.9 --hours 0.5`). Each cell is one pair of development builds that ran at the same time, pinned
to one core of an overloaded host, in user and system seconds. The reports before and after are identical, and
so is the summary of 200 fault seeds.

| Load | `8793c7b`, then all changes below | 0.1.0, then all changes below |
| --- | --- | --- |
| Peak | 33.5, 31.9 | 25.8, 31.6 |
| Night | 21.7, 20.5 | 13.2, 17.0 |
| Rack loss | 28.6, 24.3 | |

The next table has the profile samples of the functions that each change affects, before and after, for each
1,000 samples in unaffected functions. These changes were not timed one by one.

| Change | Peak | Night | Rack loss |
| --- | --- | --- | --- |
| Unit table: a cursor for consecutive units, values in the pending changes, prefetched branch-free searches | 50, 51 | 25, 25 | 131, 90 |
| No temporary payload slices; vectors reserved for all units | 114, 107 | 88, 80 | 222, 224 |
| Sparse contents: prefetch the slot and the first runs, search without branches, skip zeros over zeros | 116, 110 | 83, 84 | 77, 78 |
| Prefetch the runs and their stored homes before a volume report | 10, 7 | 84, 67 | 25, 19 |
| Cache the oldest verification time of a disk | 2, 1 | 11, 3 | 5, 1 |

The stacks of freed blocks now hold 32 KiB for each size instead of 15 blocks. That alone took 12 minutes of
peak from 10.63 to 10.43 s and from 11.08 to 10.83 s, in pinned pairs. An unpinned pair showed 12%, which was noise.

I expected prefetching to halve the unit table's cost at peak. It gained nothing: the page pointer, the page
and its entries are dependent loads. The table gains only where homes are copied.

### What remains

The profile is flat, and follows the number of commands: 2.61 million background and urgent ones at peak, against
0.95 million. From the code, not from a count by cause: a write to part of a written unit now reads that unit
first, and each such batch commits a journal record before its data. The remedies change the I/O pattern, and
none was tried:

- Skip the read when the manager's cache has the rest of the unit, and send the checksum of the kept sectors.
  The write would then not notice damage in them; see [home-format.md](home-format.md).
- Merge the writes within one unit, or in adjacent units, through the data that was just read. The gaps would
  have to be saved in the journal, since a power cut can tear them.
- Commit the records of several homes of a disk together, and make passes longer.

Varint encoding takes about 2% in `Encoder::WriteVarint` and protozero.

## The fifth attempt

The aim is missed by more. Release builds on an idle host, 12 servers, seed 301, medians of three alternating runs:

| Load | 0.1.0, s | `5c16e4b`, s | Background commands, millions |
| --- | --- | --- | --- |
| Peak | 19.5 | 33.4 | 1.1 and 4.1 |
| Night | 9.6 | 15.0 | |

The policy, replacement homes and the memory budget arrived together, and their shares were not separated.

| Change | Result | Kept |
| --- | --- | --- |
| Passes twice as long, through larger write buffers | 5% fewer background commands in three hours of peak, and the same CPU time: 113.1 and 113.0 s | Yes, for [energy](memory-budget.md) |
| Code in huge pages, without BOLT | Within the noise. Development build: 126 and 119 s against 120 and 120 s; on 0.1.0, 79 and 75 s against 83 and 79 s | No |
| Varints written to a reserved buffer; units read in parts of 2 MiB before a write | Not timed alone | Yes |

Journal commits are at most 2% of the background commands, so sharing them cannot help. Merged writes and skipped reads
remain untried.
