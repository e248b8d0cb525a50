# Polls go through the leader

## Problem

With 600 nodes, 99 gateways and 30,000 volumes, etcd used 2.1 to 2.8 cores against a target of 1. Before any volume existed it already used 0.6, for about
115 requests a second, so a request cost 4 to 5 ms over the three members of those virtual machines.

A build that logged each request ran `benchmarks.office_peak` on 24 nodes and 7 gateways. The last column multiplies its counts by the processes.

| Request | Interval, s | Measured, per second | With 600 nodes and 99 gateways |
| --- | --- | --- | --- |
| A gateway's epoch counts | 2 | 3.5 | 50, and up to as many for pages while any manager moves |
| A gateway's restart record | 4 | 1.7 | 25 |
| A gateway's revocation keys | 10 | 1.4 | 20 |
| The settings | 10 | 3.1 | 70 |
| Two certificate records | 60 | 1.0 | 23, in one burst if the processes started together |
| A node's own record and three others | 300 | 0.3 | 8 |
| The probe before a node's commit | | 1.1, for 2.5 commits | Up to one for each commit |
| Renewals, and the standby's reads | | 10 | 10 |

Polls are thus about 200 requests a second. That is less than the 500 seen in that run, which also had 16 handovers a second for long periods.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Heartbeat responses carry the values from the leader's memory | A deposed leader has old values, so a grant's lease would need the term's lease, and so a bound on clocks. Certificates and restart records are not written by the leader. |
| Heartbeat responses carry what the leader has polled | The value is older than the request by an unknown time. Proving its age takes a number that the process echoes, and two heartbeats. |
| Longer intervals | They are the documented delays of revocations and settings, and the load still grows with the nodes. |
| etcd's watch | 700 streams through the JSON gateway, and silence proves nothing. |
| The leader reads after the request has arrived, in rounds of 250 ms | Each poll keeps the semantics of a direct read, and no poller changes its logic. It costs the leader 200 small calls a second beside 1,400 heartbeats. |

Three consequences needed their own code:

- A gateway must adopt the relayed history markers, or it would miss a rollback to any time after its last direct read. A stale etcd member could then look
  like a rollback, so that conclusion now needs a confirmed read.
- A gateway that reaches only the leader learns that it is replaced, but cannot store its entries. A failing direct read is what starts their retention.
- Without the polls, a node's connection to etcd would close after 30 s, and most commits would cost a TLS handshake. One connection now stays for 15 minutes.

A node also skips the probe before a commit while its member has not failed. The first commit after a silent failure of that member is then lost and repeated,
which by the timeouts takes about 1 s instead of 0.2 s.

## Results

In the unit test, 200 processes that poll every second cause at most four requests a second. On the 24 nodes, etcd's cores in the samples of 10 s from second 40 to
140 of the load were 0.25 to 0.49 before, and 0.11 to 0.32 after. Those are single runs on a busy host, and the second build has other changes too.
The changes were not measured one by one.

## What remains

- A node still reads its own record every 5 minutes, and those of its stored volumes for the garbage collection.
- Each commit of a node is a request. Relaying the postponed ones too would need a mark that passes through four layers of stores.
- All three members had a peak of about 0.4 cores for 10 s every 30 s. The certificate polls and the compaction, each once a minute, would explain it; that was not tested.
- etcd's memory rose from 0.6 to 1.6 GB in each member during the attachment, and stayed there. Nothing here addresses it.
