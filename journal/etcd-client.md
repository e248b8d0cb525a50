# The etcd client

**Failover of transactions.** A transaction that fails may have been applied, and repeating it would
turn its own success into a conflict. Retrying only after a refused connection would be safe, but would
not avoid a paused or partitioned member. So a transaction goes only to a member that answered in the
last 500 ms; otherwise a linearizable read, which can fail over, selects one first.

**One CA was a wrong guess.** The plan was to keep NBD clients out of etcd with
`--client-cert-allowed-hostname`. In etcd 3.4.23 that flag also applies to the JSON gateway's own
connection to the server, and every request then fails. NBD clients have a second CA instead.

**Connection pools.** The HTTP client first kept 8 idle connections for each server. With TLS, every
burst above that paid a handshake for each further request. On 600 nodes behind 30 BMC simulators, each
`status` sent 20 requests to every simulator; the controller stayed at 100% of a core and missed its
gateways' heartbeats. The pool now keeps 32.
