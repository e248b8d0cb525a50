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

## A metastable overload

600 nodes on 30 machines, with TLS. When 2,400 volumes began to write at once, etcd went to six cores
and stayed there: it accepted hundreds of connections a second and committed no transaction in 100 s.
Gateways reread the route of each overdue volume, and the client's queue used up most of each
request's timeout. Requests then started just before their deadlines, timed out, and closed their
connections, so etcd did little but handshakes.

Three changes, measured only together: a timeout starts when the request does; a cancelled request keeps
its connection; and a process has 8 requests in flight, not 32. The same load then reached its full
rate within 20 s, with etcd at one to two cores.

## Restarting 1,000 nodes

Every node lists every volume's epoch when it starts, so a restart of the whole cluster costs etcd the
product of both counts. On 8 cores, 600 nodes with 2,400 volumes took 27 s. With 1,000 nodes and 4,000
volumes, no controller had become the leader after 120 s. The guess that abandoned pages caused this was
wrong or incomplete: six times longer page timeouts did not change the result.

The cause was the 4 million keys that etcd had to encode as JSON. Options:

| Option | Assessment |
| --- | --- |
| Read a volume's epoch at its first request | Linear, but puts etcd on the data path. |
| Get the epochs from the leader | A node could not start without a controller, and safety would depend on its cache. |
| Store a compact copy in etcd | Chosen. One key holds 256 epochs, so each of those nodes reads 16 keys in one request instead of 4,000 in four. The fence still comes from one linearizable read. |

That restart then took 42 and 45 s on two 8-core virtual machines. In another run the leader grew to 745 MiB:
every heartbeat that had timed out was answered with the views of all nodes. Pausing both controllers for 3 s
in every 5 s reproduced it, with a peak of 862 MiB and a restart of 132 s. At most 128 views in a response
gave 240 MiB and 66 s, one run each. A restart without pauses was no faster. The total work of sending views
still grows with the square of the node count.
