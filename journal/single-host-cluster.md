# Ports and process identity of a single-host cluster

## Ports

A cluster of 600 nodes needs about 610 internal ports, but the user gives only `--base-port`, and two
clusters can have adjacent base ports. A node that is powered off must find its port free later.

| Option | Failure |
| --- | --- |
| Offsets from the base port | Collide for nearby base ports. |
| Probe a free block at creation and save it | A second cluster takes the block while the first is stopped. |
| Ephemeral ports | etcd needs fixed ones, and a stale node address can reach a node of another cluster. |
| A loopback address derived from the base port | Chosen. Only a wildcard listener on the same port conflicts, which `--internal-base-port` avoids. |

Only the last option was built. With equal base ports, the readiness check of the second cluster would
be answered by the first one's etcd, so the launcher binds each address once before it starts a process.

## Process identity

A PID file can name an unrelated process after a reboot. Comparing start times fixes that, but not a
launcher that is killed between `fork` and writing the file. The child instead takes a POSIX lock on the
PID file before `exec`. The lock survives `exec`, also into etcd, and ends with the process, and
`F_GETLK` names its holder. Signals go through a pidfd.

## Measurements

Real processes on one 32-core host that was running other builds, one run each, `-O2`:

| | 10 nodes of 4 disks | 600 nodes of 12 disks, no volumes |
| --- | --- | --- |
| First `cluster up` | 2.9 s | 6.4 s |
| `cluster down` | 0.1 s | 0.3 s |
| `cluster up` again | | 5.4 s |
