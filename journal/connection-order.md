# Connection order, fences and the list of connections

## Problem

The [ACK probe](gateway-retries.md) let an old connection write if its peer acknowledged data. A TCP proxy
acknowledges, and so does Linux with `nbd-client -C 2 -t 5`: write A, write B, and a read returned A. The
compare-and-swap of the attachment generation also failed a migration target whose source wrote for the first
time after the target's handshake. A displaced writer returned by reconnecting, and `volume delete` destroyed
volumes in use.

Only the chosen options were built. The others were rejected by reasoning.

## Ordering connections

| Option | Result |
| --- | --- |
| Number a connection at its first write | A delayed first write wins. As a mutation, 90 of 1,000 seeds catch it. |
| A counter in etcd, incremented at each handshake | No client could connect during an outage of etcd. |
| `(epoch, count)` from the manager, behind the read barrier (chosen) | Ordered across failovers without a commit. Only the number of the writer is stored, and it exceeds every generation of 0.1.0. |

The cost is that parallel writers no longer work, so `CAN_MULTI_CONN` is gone. Linux 6.12 then refuses `-C 2`.
With one connection through a stalled proxy, it abandoned A and wrote B on a new connection, and the read
returned B. A client that ignores the flag and resends on an older connection needs [a switch](#resending-on-an-older-connection).

A fenced write closes its connection without a reply, so that a client which reconnects can resend it.
Dropping the unread writes of half-closed sockets became unnecessary; it had also dropped those before a `DISC`.

## Fencing

NBD has no client identity without TLS, and the guests of a hypervisor share a certificate. The export name is
the only thing that a reconnecting client must repeat, so it carries a token. Every request has the token, and
the manager compares it with the `VolumeRecord`. A fence took 0.1 s on four idle nodes.

| Mutation | Seeds that catch it, of 1,000 |
| --- | --- |
| Return once the token is in etcd | 215 |
| Return once the manager knows it, before the accepted writes are resolved | 123 |

## Knowing that no client is connected

| Option | Result |
| --- | --- |
| Connections in gateway heartbeats | Races with a handshake, and a silent gateway looks idle. |
| The leader asks every gateway to block the volume | One dead hypervisor prevents every deletion, and an unlisted gateway is missed. |
| The manager stores the connections | A delayed duplicate of an open revives a closed connection, so it needs tombstones. |
| Gateways write one record for each volume, which the deletion compares (chosen) | Exact. It costs a commit for each open and each close. |

A gateway that already has an entry may open further connections without etcd. Its first one now needs a
writable etcd, and not only a readable one.

## Gateways with the same name

At first a gateway replaced all entries with its name. Two cloned hypervisors then erased each other's
connections at each start, open and close, and `volume delete` destroyed a volume in use.

| Option | Result |
| --- | --- |
| Never remove the entries of another process | Each crash of a gateway would require `--force` for its volumes. |
| Add the machine ID to the name | Clones of one image share that too. |
| Entries carry a random ID of the process. A starting gateway announces the IDs that it will remove, and a running owner marks its entries (chosen) | One read every 4 s for each gateway. After a crash, `volume delete` waits up to 12 s. |

A duplicate name remains harmful only while its gateway cannot reach etcd, from the other's start to the deletion.

## Resending on an older connection

A client sends A on a new connection N, where it is delayed. It resends A on an older connection O, writes B there,
and then A arrives on N. A read must return B. No default can serve both this client and QEMU's live migration.

A logging mock server recorded a migration of QEMU 7.2 whose guest writes A and B on the source, and A on the target:
O opens, N opens, O writes A, O writes B, O flushes, N writes A. O closes only later. A read must return A.

The resending client can send the same bytes at the same times, and a proxy hides its close. NBD has no timestamp
and no message that a server starts, so the server can only answer the write, or close:

| Response to N's first write | Resending client | Target, by default | Target with `reconnect-delay` |
| --- | --- | --- | --- |
| Apply it (the default) | Stale | Works | Works |
| Close N (`manager.fence_newer_connections`) | Exact | `EIO`, measured | Reconnects and resends, measured |
| `ESHUTDOWN` | Exact | Fails, measured | Fails, measured |
| Wait until O has flushed | Stale after any flush | Works | Works |
| Wait until O has closed | Stale after its close | Stalls until the source exits | Likewise |
| Acknowledge, and apply at N's next request | Stale if that request was delayed too | A crash loses an acknowledged write | Likewise |
| Close N if the write equals one of O | Stale if the resend was split or merged | `EIO` if it repeats a write | Works |

Only the first two were built. The last would also need a checksum of every write while a newer connection is
idle, across failovers.

The default serves the client that follows the specification. Closing is a switch, because QEMU's `reconnect-delay`
is 0 unless it is set. With it, the manager remembers how many handshakes preceded the last write, and refuses their
attachment. Two more rules were needed. A new manager refuses all connections of earlier epochs except the stored
writer. O is refused as soon as N's attachment starts, or a resend could overtake N's write while that waits for etcd.
