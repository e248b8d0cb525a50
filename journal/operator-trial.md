# Following the operator's guide on real hosts

The systemd unit and the libvirt and `nbd-client` instructions had never been tested.
They were run on three Debian 12 guests under QEMU's software emulation, with the package, TLS,
five nodes, and `controller.failure_timeout_ms` raised to 10 s because emulation is slow.

| Assumption | Observation | Action |
| --- | --- | --- |
| `nbd-client -persist` survives a gateway restart | Version 3.24 exits, and the device returns `EIO` | Recommend `qemu-nbd`, whose read outlasted a gateway outage of over 3 minutes |
| libvirt behaves like QEMU | Version 9.0 passes no `reconnect-delay`, so a read fails | `error_policy="stop"`: the guest paused, resumed and saw no error |
| libvirt can read copied credentials | They have mode 0600, and its AppArmor profile lists only a few directories | `/etc/pki/qemu`, owned by `libvirt-qemu` |
| `node rolling-restart` upgrades any cluster | It failed at the first node without a BMC | `--command` |
| A node refuses data of another format | It joined, and then failed each disk as it spun up. Volumes reported 0 copies. | Check the formats at the start of the node |
| A node that returns can take its managers back | An overloaded node failed again each time: 43 epochs of one volume in 5 minutes | A delay before handovers to it |
| Any Debian 12 has `clang-22` | It is only in `bookworm-security` | The install script names that repository |

A reboot of all hosts, `SIGKILL` of daemons, removal of the package, an emergency under a mounted ext4
and the recovery from the loss of all etcd members worked as documented.

## Power scripts and an existing etcd

The UPS script was run by `upsmon` 2.8.0 as the user `nut`, with the driver `dummy-ups`, through two outages.
The tests now extract the scripts and etcd's settings from the pages, so that they run the published text.
Reading the code against these procedures, and running them, gave these results:

| Assumption | Finding | Action |
| --- | --- | --- |
| The solar and UPS scripts are independent | A shed during an emergency counted 0 powered servers, so its cap allowed 0 machines for as long as it was repeated | Count the servers that will boot. Refusing the shed would have booted all of them while power is short |
| Both can call `power restore` | The solar controller then boots the cluster on battery, and the UPS removes the cap | `--only cap` and `--only emergency` |
| Any controller accepts the HTTP request | A standby answers 503 until it knows the leader | `curl --retry` |
| An existing etcd can adopt this cluster's certificates | Its other clients would have to trust them too | Separate credentials in `etcd/`. Adding its authority to `ca-cert.pem` would let that authority admit cluster members |
| etcd serves JSON by default | Not with `--config-file` | The error names `enable-grpc-gateway` |
| Any two prefixes are disjoint | `/site-1` includes `/site-10` | A prefix must end with `/` |
| A daily backup is harmless | With a wrong prefix or an emptied etcd, it replaced the last backup with 0 keys | It fails |
| An operator notices a dead etcd member | No status field, metric or alert showed it | The controller probes `/health` |

## Log rotation

| Option | Assessment |
| --- | --- |
| spdlog's rotating sink | Does not cover etcd, failed assertions or sanitizer reports, which write to the descriptor |
| A pipe to a logging process | One more process for each of 1,000 nodes, and its death blocks or kills a daemon |
| Copy and truncate in the BMC simulator, which runs once on each host | Chosen. It can lose the lines that arrive during the copy. |

Only the last one was built.

## API cost at 600 servers

With 2,400 volumes, on a host with a load of 60 on 32 cores, no command took over 0.75 s. The worst cost
was elsewhere: `/v1/status` occupied the leader's event loop for 0.2 s, and each open dashboard requests
it every 3 s. The nodes and volumes alone took 0.1 s. The rest was a second computation of each volume's
status for the repair summary, and deep copies: `nlohmann::ordered_json` copies its members when it grows.

Without those, on a dedicated 8-core virtual machine at 1% of the `office-week` load, one run each:

| Milliseconds | 10 servers | 600 servers |
| --- | --- | --- |
| `/v1/status?cached=true` | 2 | 111 |
| `/metrics` | 3 | 147 |
| `status` | 34 | 404 |
| `power report` | 92 | 320 |
| `volume create --no-wait` | 80 | 510 |
| `metadata backup`, the slowest | 36 | 858 |

On that machine `power shed 30%` of 600 servers failed after 34 s, while the controllers deposed each
other. An earlier occurrence had been wrongly attributed to a busy host. A profile showed 23% of the
leader's time in `FindPowerOffObstacle`, which scanned every run of the cluster for each of 180 draining
nodes, in each plan and each status request. With an index of each node's volumes the shed took 9.4 s.

## etcd 3.5

Debian 13 has etcd 3.5, so upgrading a host replaces the program that `daemon etcd` runs. The expected
failures were in the parsers of etcd's log and database, and in the JSON gateway. There were none.

| Check, with Debian's builds | Result |
| --- | --- |
| 3.5.16 and 3.5.30 first in `PATH`: the 23 client tests, and 30 end-to-end tests of the lifecycle, an external etcd with TLS, restores, and rolled-back or corrupt members | All passed unchanged |
| 3.4.23 to 3.5.16, one member at a time, with TLS, under checked load | No failed request, and no member was replaced |
| A backup from 3.4.23, restored into 3.5.30 after a disk replacement and further writes | The latest write was read back |
| 3.4.23 on the data of 3.5 | etcd exits with `invalid downgrade`, which `cluster up` prints |

No build of 3.6 was available. `daemon etcd` now refuses it: a misread log could start the wrong member
first, and a misread database would be deleted as corrupt. An external etcd involves neither parser.
