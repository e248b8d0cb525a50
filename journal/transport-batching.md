# TLS batching, polling and the I/O ring

All figures are from four cores of a host with a load average of 120 to 170, with disk files on tmpfs. Single runs varied twofold, so
only the CPU times of the TLS loads show a difference. Repeat them on a quiet host with
`make benchmark BENCHMARK='throughput --scenarios tls uncached --without-ceph --baseline BINARY'`.

## TLS

TLS cut large reads by 2.7 times. Each record of 16 KiB took one send and one receive, and each read ended with a receive that failed.
`BufferedTlsSocket` transfers 15 records at a time, and stops after a short receive. A stream already wrote once for each iteration of the event loop.

Two live clusters, with and without the transport changes, alternated seven times for 0.6 s. Both were `develop` builds. The gain includes that of the sector hash.

| 1 MiB at depth 32, TLS | Before, MiB/s | After | CPU µs before | After |
| --- | --- | --- | --- | --- |
| Read | 233 (184-279) | 248 (187-309) | 4,770 | 3,431 |
| Write | 163 (127-178) | 263 (209-302) | 9,478 | 6,215 |

| Option | Why it lost |
| --- | --- |
| OpenSSL's buffering BIO and a larger read-ahead (a prototype) | It gained 13 to 29%, but counts bytes as sent that the socket has not taken, and a close would drop them. |
| AES-128 instead of AES-256 | 4.4 GB/s against 4.2 |
| Removing or replacing the frame checksum | CRC32C takes 2.4% of a large TLS read. The slow checksum was XXH3 of each sector, which now uses AVX2 and has the same values. |

A large TLS read still costs 2.4 times the CPU time of a plain one. Of its samples, 39% are in libcrypto, 35% in the kernel and 5% copies. A byte is
encrypted and decrypted on up to three hops, at 0.25 ms for each MiB and pass. OpenSSL 3.0 does not use VAES. Fewer hops or several threads come next.

## Polling

The office load polled for 140 of its 887 µs a request, with no gain in latency, because few concurrent calls counted as limited by latency.
An originator now also requires that at most an eighth of its calls exceed 2.5 ms, and that it waits for calls for an eighth of the time.

The first version used the mean duration and a quarter of the time. At depth 1 on `passthrough`, it blocked 4.3 times for a read instead of 1.7, and
writes were a fifth slower, within overlapping ranges. Probably one stalled call outweighed a window of short ones, or a stalled client lowered the busy time.

| 4 KiB at depth 1, seven alternating runs | Old policy | First version | Final, with later changes elsewhere |
| --- | --- | --- | --- |
| Reads/s; blocking waits for each | 4,911 (3,466-6,832); 2.1 | 6,387 (4,158-8,255); 2.4 | 6,406 (5,173-7,923); 0.9 |
| Writes/s; blocking waits for each | 3,542 (2,978-5,030); 4.0 | 3,336 (2,259-4,842); 4.7 | 4,665 (2,972-6,110); 1.5 |

**The saving was not shown.** With the first version, the office load on 24 nodes with TLS took 341 to 542 µs a request in gateways and nodes, and the release build of
`b278678` 398 to 466, in one run each. Polls time out on cores this busy, so the old code probably polled little.

Its profile is flat: 49% kernel, half of that context switches and wakeups; 26% spindown; 13% OpenSSL; 6% allocator. A request
still causes 8 packets and 4 wakeups. Only fewer messages will lower it much.

## The I/O ring

All files of a node shared 128 completion slots, so one hung file could block the other disks, and a short submission aborted the process.
A ring for each device would take 12 times the locked memory, of which a user has 8 MiB, and a system call for each device. The kernel keeps
completions that exceed the ring, so the shared limit was removed instead. Linux before 5.5 lacks that, and uses blocking I/O.

A short submission is continued. If it splits a chain of writes and their sync, the chain is repeated, unless it reported an error. No test reaches that repetition.
