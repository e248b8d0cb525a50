# Space for repairs, and rebalancing

## Problem

Nothing kept the space for a repair: at 95% a server's repair just fitted, and above that it did not. A rack that was added at 90% got no data in 24 hours.
Its space was mostly unusable, because every run also needs space in another rack. [The manual](../docs/design/placement.md#space-for-repairs) has the rules.

## The reserve

| Option | Assessment |
| --- | --- |
| Plan the repair of every server at each creation | Rejected: its cost grows with the cluster. |
| Keep one server empty | Rejected: one-run headroom on 32 servers is as much space, and costs nothing. |
| **Keep the capacity of the largest server free, counted in whole runs** | A lost server needs its capacity less its own free space, so the rest suffices. The sum is maintained incrementally. |
| Apply it to every cluster | Rejected. Two servers can never repair, and three would lose a third of their space. From 8 servers it costs at most an eighth. |
| Check the space after the placement | Rejected: small runs break up whole ones, so a volume of `max_volume_bytes` could be refused. The check uses the space before it, and the reserve can be short by that fragmentation. |

Snapshot stores may use the reserve, because client writes wait for them. A cluster that is fuller already keeps working, but refuses new volumes until `policy.reserve_repair_space` is false.
No space is reserved for a rack. That would be a third of three racks, so `status` only reports whether it fits.

## Rebalancing

| Option | Assessment |
| --- | --- |
| Equal fill of all servers | Rejected: it undoes the packing, and an empty server costs 10 W. |
| **Move only what makes the space usable** | Half of what one rack has free beyond all others and one server. |
| Move first homes | Rejected: the target would stay powered beside the source. |
| **Move second homes, one server after another** | The emptied server can then take either kind. |

Virtual time, one run each: 24 servers at 78% with a quarter of the usual disk size, `office-week` on a Saturday night at a tenth of its load, and `add_rack,12`.

| | Moved | Time | Disk kWh in 2.5 h | With servers | Read p99, ms |
| --- | --- | --- | --- | --- | --- |
| `policy.rebalance_space=false` | 0 | | 1.320 | 5.007 | 12.7 |
| Default | 2.0 TB | 36 min | 1.394 | 5.100 | 12.7 |

That is 0.05 kWh for each TB, or about 20 minutes of that cluster's energy for a full-size server. The watts afterwards are the same. In the policy's test, 24 servers at 90% with 8 added refuse a volume
of four servers' size, and accept it after the moves. Rebalancing at peak was not measured.
