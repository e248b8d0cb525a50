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

## Not built

Several event loops in one process. One volume is ordered by one manager, and more volumes can use more
gateway processes. The single threads of the gateway and the manager limit 1 MiB reads. Moving their large
sends to worker threads made those slower; see [host-file-writes.md](host-file-writes.md).
