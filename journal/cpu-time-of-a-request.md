# CPU time and packets of a request

## Problem

At full size with TLS, gateways and nodes took 603 to 640 µs for a request. The target is 300 µs, and 6.5 packets instead of 8.5.
Each connection carries few requests, so nothing is batched, and every message meets cold caches.

The load here is the peak of `office-week` on 24 real nodes and 4 gateways, with TLS and disk files on tmpfs. Its profile was flat: 47% kernel, half of that
switches and wakeups; 27% spindown and Asio; 14% OpenSSL; 6% allocator.

## Changes

| Change | Why | Gain |
| --- | --- | --- |
| The loop uses epoll directly, level-triggered, and unsubscribes only when an event has no waiter | Asio's readiness wait called `epoll_ctl` each time, and each wakeup took two calls of `epoll_wait` | Together with the next two rows, 408 to 353 µs in one run each on four loaded cores. 17,600 requests now make 6 calls of `epoll_ctl`. |
| Two reused receive buffers for each thread | Each receive allocated up to 430 KiB | The allocator fell from 5.7% to 2.4% of the samples |
| A TLS read stops when no input is left, and clears the error queue only if it has an entry | The last `SSL_read` always failed | Not visible: OpenSSL kept its 14% of the smaller total |
| Transfers of up to 128 KiB on tmpfs run on the loop | io_uring passes them to a worker thread | Those threads had 4% of the samples here and 7% at full size. Not timed alone. **It helps only simulated disks.** |
| `manager.append_interval_ms` is deleted | It delayed writes by up to 4 ms | None lost: the default sends fewer packets than `b278678` did with it |

Release builds on 16 idle cores, three alternating runs. `b278678` had its three special settings. The difference includes the pipelined log and the polling rule, which came earlier.

| | `b278678` | Now |
| --- | --- | --- |
| CPU µs, gateways and nodes | 819, 787, 787 | 431, 414, 509 |
| Packets | 9.2, 9.2, 8.9 | 8.8, 8.9, 8.6 |
| Write p50 / p99, ms | 11.9 / 32.8 | 6.1 / 18.9 |

Replacing Asio also replaced its signal sets. The first version allowed one set for each signal, and `replay --threads 2` aborted.

## What did not work, or was not built

| Option | Result |
| --- | --- |
| Huge pages for the heap, and then for the code, switched on in a running cluster | The gateway took 117, 113 and 122 µs, and the nodes 245, 235 and 260. TLB misses were a wrong guess. |
| An own TLS record layer on the keys of OpenSSL | Not built. By the profile it saves about 8%, since OpenSSL 3.0 looks up cipher parameters by name for each record even then. That does not pay for own security code. |
| Not waking for the first of two replies | Not built. It saves about 0.7 of 4.7 wakeups, and adds two calls of `epoll_ctl`. |
| Sleeping between iterations at a busy logger | Not built. It would delay the barrier of each cached read. |
| Overlapping writes ordered by the manager | Not built. The office load's `gateway_queue` has a mean of 0.3 µs with flash logs, so only a skewed benchmark would gain. |

## What stands in the way

**Neither target is met.** A request makes 20 system calls, of which 11 are its sends and receives, and causes 4.7 wakeups. A bare C relay needed 106 µs for two wakeups on such a machine.

Without a bound on clocks, a read and a write each need eight messages: two with the client, two with the manager, and four with the log pair. Local members and shared
packets bring that to 7.0 data segments. The other 1.8 packets are mostly ACKs of replies, which no later request on a sparse connection carries. So 6.5 needs fewer messages or denser connections:

- At full size a manager's node talks to 38 logger nodes, and 2% of the volumes log on their manager's node. If the log group followed the manager, each node would use one pair.
  Replies of one group commit would share a packet, and the next append would carry their ACK. This is the largest remaining step, and 24 nodes, which need one group, cannot show it.
- A read lease would remove four messages from each read, but needs a bound on clocks.

`manager.max_reclaim_mib_per_second` stays. It protects links below 10 Gbit/s, and no run on such a link has shown that the default is as good.
