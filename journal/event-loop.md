# The event loop and the RPC transport

## Cancellation decided the structure

Any coroutine can be destroyed while it is suspended. Asio's asynchronous reads and writes, and
io_uring's, keep using a buffer after that. So Asio only reports readiness, and each transfer is a
non-blocking system call; OpenSSL and Beast's parser sit on top without I/O of their own. File I/O
needs real asynchrony, so its coroutines belong to the ring, which waits for the kernel before it
destroys them.

## Problem

The first complete version served 4 KiB reads at depth 32 at about 55,000 a second, with every process
mostly idle. A profile at depth 1 had 53% of its samples in two scheduler functions, and no function of
ours among the top sixteen. A read crosses six process boundaries, and each wakes a halted virtual CPU.

## Options

One binary with each option behind an environment variable; 12 cores of an idle virtual machine; three
alternating runs of 1.5 s, all shown. Each row below the second differs from the second in one option.

| 4 KiB, requests/s | Read, depth 1 | Read, depth 32 | Write, depth 1 | Write, depth 32 |
| --- | --- | --- | --- | --- |
| BBR (the host's default) | 3,510 / 3,964 / 4,193 | 49,293 / 57,625 / 56,615 | 910 / 932 / 962 | 16,808 / 17,787 / 18,293 |
| CUBIC | 4,555 / 4,260 / 3,872 | 62,344 / 55,776 / 49,546 | 1,019 / 1,049 / 904 | 16,477 / 18,628 / 16,934 |
| Flush after 32 buffered reads | | 61,711 / 52,994 / 66,057 | | 16,933 / 14,487 / 17,888 |
| Flush after 12 buffered reads | | 53,757 / 67,632 / 61,041 | | 15,877 / 18,137 / 17,617 |
| Poll for 200 µs before blocking | 12,436 / 14,586 / 14,290 | 156,048 / 128,068 / 168,437 | 804 / 781 / 774 | 17,077 / 16,084 / 14,702 |

| 1 MiB reads/s | Depth 1 | Depth 32 |
| --- | --- | --- |
| BBR | 640 / 580 / 582 | 1,813 / 1,647 / 1,650 |
| CUBIC | 693 / 616 / 755 | 1,944 / 2,174 / 2,137 |
| Allocator keeps freed pages for 10 s | 669 / 581 / 709 | 1,873 / 1,711 / 2,116 |
| The same, with huge pages | 681 / 682 / 778 | 1,794 / 2,207 / 1,837 |

- **Early flushes were a wrong guess.** The 32 requests move through the processes as one unit, so
  splitting them should have let the processes overlap. The rate stayed within the noise, and CPU time
  for a read rose from 16 µs to 20 and 30 µs: each batch pays for its own wakeups. Commit `9e97b86` has
  the code.
- **Allocator settings** gained nothing measurable.
- **CUBIC** gains 30% on large reads at depth 32, and is now selected on every socket.
- **Polling** triples reads at about the same CPU time for each (18 to 23 µs, against 14 to 17).

## Polling needs a policy

Simple polling had two costs. It slowed writes and doubled their CPU time (149 to 172 µs, against 70 to
88), probably because io_uring's worker wakes on the polling core. And on a host with more runnable
processes than cores, reads at depth 1 fell from 2,278 to 786 a second (one noisy run).

`PollingPolicy` therefore polls only above 1,250 waits a second, and backs off when more than one poll in 16
times out. At first it also never polled during file I/O. An idle or lightly loaded node never polls.

The first policy was bistable: on identical machines, reads at depth 32 ran at 47,000 and 65,000, or at
135,000 and 138,000. A poll succeeds only if the peers poll too, and each process retried on its own
schedule. Backoffs now end at multiples of their length on the host's monotonic clock, and the timeout
rose from 300 to 400 µs. These two changes were not measured apart.

## The gateway decides

Three alternating runs of 3 s with fio, on a busy host. CPU µs for each request are in parentheses.

| 4 KiB, requests/s | Never poll | Poll whenever busy |
| --- | --- | --- |
| Read, depth 1, cold cache | 1,876 / 1,724 / 1,841 (530-572) | 3,602 / 3,183 / 3,334 (1,346-1,497) |
| Read, depth 32 | 46,637 / 33,125 / 42,840 (50-68) | 62,352 / 62,186 / 53,030 (59-70) |
| Write, depth 32 | 19,789 / 19,994 / 18,121 (87-99) | 23,513 / 20,576 / 21,446 (172-198) |

Polling pays except for deep writes. A logger cannot tell the cases apart, because one append or barrier
serves any number of requests. The gateway can: it polls if at most six calls are in progress or above
30,000 calls a second, and a byte in each request passes that decision down the path.

- A poll now calls `sched_yield`, continues during file I/O, and lasts up to 1 ms. Writes at depth 1 ran at
  2,246 / 2,437 / 2,032 a second, against 1,548 / 1,012 / 1,539 without polling. Without the yield their p99
  was 1.5 to 2.2 ms, against 0.6 to 0.8.
- **Letting each process decide by its own rate was a wrong guess** (commit `82000af`, with polls of
  200 µs). Reads of a data set four times the cache fell to 38,396 a second.
- **Sleeping 30 to 100 µs between iterations, to build batches, was another.** Such reads ran at 35,000 to
  44,000 a second and 73 to 92 µs, against 40,000 to 46,000 and 76 to 80 µs without any polling.

## Fewer polling processes: reverted

With fio at depth 32, a third of a read's profile was `sched_yield` and `epoll_wait`: five processes polled,
among them a logger that only answered barriers and homes with few misses. In `fec8de9` the gateway advised
polling only at low concurrency. Otherwise each process polled above 30,000 calls a second of its own. That had failed
before, probably because two homes shared the misses and neither reached the rate. Short misses now go to one
home until it has 32 outstanding.

Options were switched in a running cluster, in four to eight alternating runs of 1 s. Cells are the median
reads/s, with CPU µs in parentheses. Each column is one cluster.

| | All cached, 8 cores | 256 MiB cache, 12 cores | 256 MiB cache, 8 cores |
| --- | --- | --- | --- |
| All follow the gateway (before) | 77,133 (42) | 48,697 (100) | |
| The same, misses to one home (chosen) | | 47,627 (84) | 62,054 (67) |
| Own rate | 87,745 (35) | 44,936 (82) | |
| Own rate, misses to one home | | 49,814 (67) | 54,418 (59) |
| Only the gateway polls | 78,334 (31) | | |
| No polling | 76,763 (29) | | |

The first column misled, and the last one was right. In the full benchmark on 12 cores, the own-rate rule gave
51,120 deep fio reads a second (44,441 to 60,909) at 50 µs, only 1.8 times Ceph's rate. After the revert, a
separate run gave 73,121 (65,568 to 75,112) at 55 µs. The rate was preferred to the CPU time.

Sending short reads of a log to one member was wrong too: about 15,000 a second against 20,000, on a busy
host. Logs are balanced again. The benchmark's off-loaded deep reads still ran at only 13,083 in one round,
against 44,983 at `06cf117`. Both are single rounds on different hosts, and the difference was probably noise: a
later alternating comparison gave 28,933 (22,851-38,600) against 31,258 (24,094-39,162) at `f61b5c7`.

Polling still pays on 4 cores. Without it, cached reads at depth 1 fell from 8,311 to 2,558 a second and saved
little CPU time (332 µs against 372). Writes fell from 2,099 to 1,247 (593 µs against 1,466).

**Batching in the gateway did not work.** fio issues requests one by one, so the gateway was made to collect
them. Four variants stayed within the noise for writes, and holding calls slowed cached reads by 6 to 10%.

| 4 KiB writes at depth 32 | 8 cores | 12 cores |
| --- | --- | --- |
| No batching | 20,464 (104) | 17,534 (101) |
| Hold calls until they are half of those in progress | 17,276 (110) | 16,744 (96) |
| Sleep 50 µs after a send | 19,213 (103) | 16,585 (99) |
| Both | 17,415 (103) | |
| Poll for more requests for 30 µs before a send | 20,304 (107) | 17,819 (95) |

The three idle etcd members use about 15% of a core, which is 7 to 10 µs of each write. `GOMAXPROCS=1` seemed not
to lower that, but etcd starts with an empty environment. Set through a wrapper, it gave 10%, and 8% with heartbeats
of 100 ms. Neither is used: 600 nodes need 0.7 cores of etcd, and a failover needs the short heartbeats.

## Advice with two ranges

The own-rate rule had lost on misses and on the fastest clients, and following the gateway wasted a core in each
logger. The advice now has a third value, which the receiver does not pass on. A process gives it above 40,000
concurrent calls a second. The gateway therefore makes the manager poll, and the manager makes the homes poll only
if it has many misses. Above 100,000 calls a second the whole path polls, as at low concurrency.

Median reads/s at depth 32 on 12 cores, with CPU µs. Each column alternates its rows, four to six times.

| | fio, cached | The same, other clusters | fio, 256 MiB cache | Verified client, cached |
| --- | --- | --- | --- | --- |
| All follow the gateway (before) | 74,891 (44) | 75,149 (45) | 57,177 (64) | 162,094 (25) |
| Own rate | 77,286 (34) | | | 107,141 (23) |
| No polling | 74,300 (29) | | | 73,326 (18) |
| Two ranges (chosen) | | 74,555 (37) | 57,138 (65) | |

The chosen rule gave 199,821 (16) with the verified client, in another cluster. On a quiet host, three alternating
runs of fio gave 69,035 reads/s at 45 µs (42-59) before, and 71,241 at 35 µs (33-46) after.

The table used a threshold of 30,000, which deep writes crossed between reclaim passes. With 40,000 they took 83 µs
instead of 94, at 20,542 a second against 19,309.

## Large reads

At depth 32 the gateway and the manager each spend 410 to 500 µs on 1 MiB, and `sendmsg` is 47% of the
profile. But fio alone read only 1,761 MiB/s from the same device in one run, so relieving the threads gains
little. Each row is a median against that of the unchanged code in the same cluster.

| Option | Reads/s | Unchanged |
| --- | --- | --- |
| Read only 2 KiB with a header that follows a long payload (chosen; three clusters) | 1,865; 2,298; 2,204 | 1,801; 2,131; 2,225 |
| Large sends in two worker threads, for 25% more CPU time | 2,006 | 2,062 |
| Serve from the 4 KiB blocks of the cache | 1,497 | 1,929 |
| The same with worker threads | 1,611 | 1,929 |
| The first row, and `TCP_NOTSENT_LOWAT` of 128 KiB | 2,331 | 2,131 |
| The first row, and forward by `splice` after a peek for the checksum | 2,356 | 2,225 |

A pipe of 1 MiB held only about 970 KiB of socket data, so `splice` carried 880 KiB of each read. Socket
buffers of 2 MiB gave 1,883 and 2,304, and a send buffer of 512 KiB 1,542 and 1,669, in separate clusters.

A later series with fio, five alternating runs each, stayed at the unchanged 2,246 reads/s: `SO_RCVLOWAT` of 256 KiB
(2,231) or 1 MiB (2,227), `TCP_NOTSENT_LOWAT` (2,269), and polling (2,245).

Splitting a read in the gateway lets the three sockets overlap. Reads/s of 1 MiB over 5 GiB, on 8 cores:

| Parts | Depth 1 | Depth 32 | p99 at depth 32, ms |
| --- | --- | --- | --- |
| 1 MiB (kept) | 443 (403-467) | 2,046 (2,015-2,184) | 36 |
| 512 KiB | 540 (486-569) | 1,925 (1,887-2,053) | 57 |
| 256 KiB | 610 (604-646) | 1,792 (1,587-1,987) | 95 |

Splitting only a lone read should get both gains, and is not built. The manager would have to serve its parts from
the cache, which concurrent long reads bypass.

## Not built

Several event loops in one process. One volume is ordered by one manager, and more volumes can use more
gateway processes.
