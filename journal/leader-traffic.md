# The leader's messages, takeover, status and memory

## Problem

With 600 real nodes and 30,000 attached volumes, the leader's event loop took 0.5 cores. A failover took 22.7 s, `status` 21 s, and the leader 870 MiB.
Its profile showed the decoding of reports, `PublishView` and `PublishPlan`. The targets are 0.5 cores for both threads, 5 s, 0.3 s and 512 MiB.

My figures are from 100 real nodes and 30,000 unattached volumes, on four cores of a host with a load average of 100 to 140. The changes were
measured only together.

| | [Before](leader-at-scale.md#real-processes) | Now | Target |
| --- | --- | --- | --- |
| Creations/s up to 10,000 volumes; from there | 243; 101 to 110 | 407, 410; 293, 363 | 200 |
| Leader failover until a creation, s | 10.0 | 4.7, 4.9, 5.1, 5.1, 5.8 | 5 |
| `status`, s | 0.42 | 0.08 to 0.17 in nine calls | 0.3 |
| Idle leader, % of a core | 10 | 5 to 7 | 50 |
| The leader's private memory, MiB | 740 | 842; without the second copy of the homes, 671 to 688 | 512 |
| The standby's, MiB | | 60 to 69 | |

The two columns are from different days and volume sizes, and were not run alternately. These figures precede homes that hold ranges.

## Reports

A report of 32 homes was sent whole after each request. Any event on a node, and any new directive, also sent every volume that had new requests.

| Option | Result |
| --- | --- |
| Report a volume with few writes once a minute | Not built. Its `open_streams` let the next manager detect a rollback of both logs, and its age decides which logs spin. |
| **Omit the homes while only the activity changes** | Kept. Such a report also wakes no subscriber of the leader except the policy. |
| **Leave the activity out of an event's report** | Kept above 16 volumes, so that small clusters react as before. |

The first report to a new leader used to be a delta, which the leader decoded and discarded. It is now complete.

Views and directives are deltas too. A view's delta is relative to the node's version, not to its page cursor: a view that comes on a later
page can have changes from before that cursor.

## The standby's mirror

`ListModified` does not show deletions. The leader's own are in the `DeletedVolumesRecord`, but an operator can delete keys too.
A list of all keys would make etcd read and send nearly as much as the full load. A count is answered from its index, and proves that
the mirror has no other key, because the mirror has at least those counted.

A `HistoryGuard` detects a rollback only to before the last renewal that it has read. So the mirror lists from that renewal, not from its
own highest revision, and starts again if a later key has disappeared.

A standby with a decoded state and a running policy would also save the 3 s of decoding and the first plan, at the leader's memory. It was not built.
A new leader still inherits only the hourly histories, the roles and the start/stop budgets, and not the stall budget's credit or the current episodes.

## Status

A summary evaluated 32 homes of each volume, and yielded after every 512 volumes. On a saturated loop each yield took far longer than its slice.

- A healthy volume's result is kept until that volume, or a node or disk that it uses, changes. A cache alone would not help a rare `status`,
  so the API's process follows the changes every 3 s. The simulator has no API, and does not pay for it.
- A slice now lasts as long as the pause before it, from 10 to 100 ms.
- The summary of a large cluster no longer waits for a report and a BMC reading from each node.

## Memory

**The target is missed.** By the sizes of the structs, a volume of 16 runs took 27 KiB, of which the two copies of its homes were 11 KiB.

| Option | Result |
| --- | --- |
| Share immutable records and states between the loop and the policy | Not built: it changes every access to them. It would save 1.4 KiB more, and needs no rule about what the policy reads. |
| **The policy's copy omits runs whose homes are placed, complete and verified** | Kept. The policy already treats a missing run that way. The plan checker gives its reference all homes, and compares the plans and the moves. |
| Report vectors and layouts without spare capacity | Only the layouts |

The rest is 5.7 KiB of homes, about 5 KiB of fixed structs, 3 KiB of reports, 3 KiB of records, and the layouts and space maps.
A `HomeRecord` with its rare fields behind one pointer would save about 4 KiB. Ranges have since added about 50 bytes to each home.

## After the second run at full size

That run had a failover of 6.8 s: about 1.1 s of silence, 3.7 s for the load, and 1.5 s for the first reports. TLS handshakes took half of the
new leader's CPU time, and those to the nodes began only after the load. With 1,000 nodes and 100,000 volumes the new leader mostly decoded reports:
it refused each one while it loaded, so every node sent all its volumes twice a second.

| Change | Removes |
| --- | --- |
| The leader keeps each node's latest report until the load ends, and does not ask for another | The repeated decoding |
| It connects to the nodes as soon as it has their records | The handshakes after the load |
| The four mirrored lists are completed concurrently, from the election on | Three scans of etcd in sequence |
| The load does not wait for the policy's thread | The wait for the restore of the histories |

100 real nodes with TLS and unattached volumes shared four cores with compilers, at a load average of 85 to 150. The old and the new controller took over
alternately in one cluster. The changes were measured only together, and those at 30,000 volumes lack the last row and still asked for a second report.

| From SIGKILL until the API answers, s | `618792e` | Now | Target |
| --- | --- | --- | --- |
| 30,000 volumes of 16 runs | 6.2, 6.1, 5.1 | 4.9, 3.6, 4.2; 5.6 under a profiler, with an incomplete mirror | 5 |
| 100,000 volumes of 8 runs | 16.2, one run | 6.6, 6.2 | 10 |

No manager moved. The rest is 1.1 s of silence, and the decoding and indexing of the records on one thread.

| 100,000 volumes of 8 runs, on that host | Measured | Target |
| --- | --- | --- |
| Creations/s up to 50,000; from there | 458; 295 | 100 |
| The next creation | Refused in 4 ms, with the limit in the message | |
| The idle leader's cores | 0.13 | 1 |
| The status with new reports; the dashboard's, from the last ones, s | 0.27 to 0.39; 0.11 to 0.16 | 0.5 |
| The same at 30,000 volumes | 0.15 to 0.20; 0.04 to 0.05 | 0.3 |
| The leader's memory, MiB | 1,560 to 1,590; 1,760 at `618792e` | 1,024 |

With clients, 100,000 volumes made a status take 1.5 to 4.5 s. A refresh requested the counters of every volume, and waited its whole 0.5 s if a
request to a lost BMC was pending. Above 4,096 volumes it now collects only what decides a volume's health. That gain has not been measured with clients.

### The heap

`heaptrack` on a new leader with 30,000 volumes of 16 runs, at `618792e` and without mimalloc:

| Live MiB | Of 722 |
| --- | --- |
| `HomeRecord`: 32 for each volume, of 232 bytes | 212 |
| The other decoded vectors: runs, and the homes and disks of the reports | 111 |
| The policy's copy of the records, states and reports | 98 |
| The loop's fixed structs | 66 |
| The policy's models, schedules and layouts | 105 |
| Two `SpaceMap`s, and the hash tables | 60 |
| The rest. TLS and receive buffers are under 1 MiB with 60 nodes. | 70 |

A `HomeRecord` now has 128 bytes, decoded vectors have no spare capacity, and only a volume that has changed its manager keeps its previous counters.
A new leader has 655 MiB instead of 764. It also decodes changed states one at a time; all at once probably caused the rise from 880 to 1,050 MiB in the shed at full size.

**The target of 512 MiB is still missed, and no remaining item is over a fifth.** Three redesigns would reach it by calculation:

| Redesign | MiB |
| --- | --- |
| A home of the leader's own, with only the ID, the disk, the boot and flags. The stored struct cannot be packed, because a field's position is its number. | 85 |
| Records and reports that the loop and the policy share, immutable | 90 |
| One `SpaceMap`, whose usage of each volume is derived from its layout | 55 |

[The next entry](leader-memory.md) has what was built.
