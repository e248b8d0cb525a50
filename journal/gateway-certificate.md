# A gateway's certificate

## Problem

Each hypervisor runs a gateway, and so had a host's directory. That opened all of etcd, every method of every node and controller, and, with the
BMC password, the power of every server. One escaped guest could delete all volumes and their snapshots.

The restriction may add no load to etcd or the leader, which are above their targets with 100 gateways. And a gateway must still open volumes and
follow a failover while no controller runs.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How etcd refuses a gateway | Its certificate is from an authority that etcd does not trust. With `--client-cert-auth`, etcd 3.4 [requires a certificate of the trusted CA](https://etcd.io/docs/v3.4/op-guide/security). | etcd's roles: its JSON gateway [does not authenticate by common name](https://etcd.io/docs/v3.3/dev-guide/api_grpc_gateway/), so every process would need a password and a token. Roles also cannot check a value. |
| Which authority | That of the NBD clients. Every host and client already has it, so an existing cluster distributes no file. | A third one needs a new file on each host and NBD client, and a field in the renewal record. |
| Who forwards its requests | A stateless proxy beside each member, with etcd's own protocol. The client's hedging, its detection of stale members and its request count stay the same. | The controllers: without them no volume would open, and an attachment of 30,000 volumes would load the leader. The nodes: they power off, and a gateway finds them through etcd. A child process of `daemon etcd`: nothing would restart it, and an existing etcd has none. |
| The check of a call | One list in the RPC listener, before the handler. A connection has its role from the handshake. | A check in each handler permits a new method by default. |
| The role | A member needs both the member's name and the members' authority | The name alone would let the key of the client authority issue members. |

The proxy forwards its own serialization of the parsed JSON, and refuses unknown fields and non-canonical base64. etcd accepts `rangeEnd` as well as
`range_end`, so a filter that ignored unknown fields would pass the deletion of a range.

Three permitted operations needed a check of their arguments:

- A link report can name a node as its sender.
- A relayed read can name any key.
- A value with a wrong checksum or encoding would fail the listings of the controllers.

A gateway used to write the record of a rollback, which stops the whole cluster. It now only exits. So a rollback that no node and no controller has
witnessed goes unnoticed; before, a running gateway could have been its only witness.

## Not done

- The certificate opens every volume. Grants for gateways need the manager to know the caller, and a platform that grants each attachment.
- A gateway's name is not bound to its certificate, so it can change the connection entries of another one.
- No rate or size limit applies to one certificate, and there is no revocation list.

## Independent review

A model that wrote none of this code compared it with the manual, and ran a development build of `d1fba485` as an operator. The cluster had TLS, three
hosts with etcd, a proxy and a controller, four nodes and one gateway, on loopback with `cluster.time_scale=10`. Each step ran once.

| Step | Result |
| --- | --- |
| Credentials and data of `b278678`, the documented upgrade, and then the restriction of the gateway | The old host and client certificates work, and the data and a snapshot are intact. The renewal installs the new certificate. |
| 3,033 requests to a thin volume, compared with a copy in memory. The leader, each proxy, an etcd member and the gateway were killed, and the manager twice: with that member down, and with two proxies down. | No error, wrong read or refusal. The slowest request took 1.2 s. The client reconnected after the gateway's restart. |
| Two snapshots and their dirty bitmap, listing, a clone, a revert, a backup and its restore, `--plaintext-nbd` | The data is equal, and the bitmap has exactly the 186 changed units. |
| No grant; a revocation | The handshake is refused; the connection closed after 8.9 s. |
| Each other role and `metadata backup` with this certificate; a node or a backup through a proxy; a gateway with etcd's URLs or another prefix | Each error names its cause. |
| All etcd members deleted, and later all rolled back, each followed by `metadata restore` | No write or revocation is lost. At the rollback the gateway exits, and the proxy refuses its record. |

The lists of methods and keys match the gateway's uses. The reading found one effect beyond the manual's table: an attachment could
[lock out every later writer](bugs/unissued-connection-number.md), which is fixed. The arguments of the other permitted methods were not fuzzed.

It also found two inconveniences. The gateway suggested the proxies' URLs even when a proxy had answered, which is fixed. And `metadata restore` does not wait for members that
are still starting; the manual now says so.
