# Creating many volumes

## Problem

Each command and API call was timed on 10 and on 100 nodes. Those that wait for no hardware took 0.02 to
0.9 s, of which 0.02 s is the start of the process. `cluster up` took 3 s. The others took the time of a
spin-up, a shutdown, a boot or a copy. The exception was creating the 2,400 volumes of 600 nodes, which
took up to 65 s and hardly gained from more clients.

A creation held the placement mutex while it scanned the free space of every disk, read a key and
committed a transaction. On 300 nodes that limited the rate to one volume in 16 ms.

## Options

| Option | Assessment |
| --- | --- |
| Release the mutex before the commit | The next placement must then see records that may never commit |
| Keep the free space up to date incrementally | Removes the scan but not the round trips, and adds a second copy of the placement |
| One scan and one transaction for all creations that wait for the mutex | Chosen. A test shows that the placement is unchanged |

Only the last one was built. Seconds for 2,400 volumes on 600 node processes, on one 8-core AMD EPYC
virtual machine with the `develop` build, in alternating runs of
`seq 2400 | xargs -P CLIENTS -I{} spindown volume create v{} --size 932G --no-wait`:

| Clients | Before | With batches |
| --- | --- | --- |
| 32 | 48.9, 45.9, 46.7 | 40.5, 41.0, 41.1 |
| 256 | 43.3, 39.4, 34.8 | 14.4, 13.7, 11.2 |

With 256 clients the machine is now over 90% busy, against 53% before. In a profile on 300 nodes, etcd
used half of the processor time and the start of the command a quarter.

The guess that the mutex also limited 32 clients was mostly wrong. A creation waits for three plans: one
assigns its manager, one publishes the directive, and one observes the report. Plans are 160 ms apart on
600 nodes, so 32 clients cannot exceed 67 creations a second. Publishing outside the control loop would
save a plan, but would skip the executors' checks that precede each publication, and was not built.
