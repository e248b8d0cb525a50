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
