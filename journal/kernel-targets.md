# Exports over NVMe/TCP and iSCSI

Nova 26, os-brick 6.1, Windows and VMware have no NBD client, and QEMU cannot grow an NBD disk. A prototype showed that the
kernel's `nvmet` and LIO work on top of `qemu-nbd --connect`. It had no access control, resize, failover or persistence.

## Resizing below a running target

Only the last option was built. The others were rejected by their interfaces.

| Option | Result |
| --- | --- |
| Disable the namespace, reconnect, enable it | The initiator loses its disk. |
| `NBD_SET_SIZE` on the running device | `qemu-nbd` keeps the size of its handshake, and refuses the new range. |
| A daemon of our own that passes sockets to the kernel by netlink | One process and one copy fewer, but the kernel's client has no TLS, and every deployment beyond loopback needs it. |
| **A device-mapper device between the target and NBD** | A new connection replaces the old one while requests wait. |

The mapping also gives the standby: a table of the type `error` with the volume's size lets the target start without a connection.
Takeover and resize are therefore one table swap. During a resize under writes, the old connection writes after the new one's
handshake, so the gateway closes the new one at its first write; `qemu-nbd` reconnects and resends.

## One active path

Two active iSCSI paths caused 408 disconnections in 4,000 writes in the prototype. An owner record in etcd would need a lease, and so
clocks. Instead a host becomes active only by a fence, and stores that token. A host that boots after a takeover has an old token, which the
manager refuses whatever the host believes. `sync-exports` only makes that visible to initiators, and never fences, so two hosts cannot take turns.

A fence cannot be undone. The command therefore first completes a handshake and configures the target as a standby: an occupied port or a
missing grant then leaves the running client alone.

`nvmet` reports a failed request as an internal error, which Linux does not retry on another path. A demotion therefore closes the initiator's
connections before it kills `qemu-nbd`. LIO cannot do that, because closing a session waits for its requests.

## What failed

- The guests are slow because each idle etcd member takes 70% of an emulated processor. `GOMAXPROCS=1` showed no gain on a loaded host.
- `dmsetup --noudevsync` created no node in `/dev/mapper` without udev. The targets get `/dev/dm-N`, found through sysfs.
  `--noudevrules` was meant to stop the host from probing a tenant's data; a udev rule does that now.
- Three of three reservation tests of `iscsi-test-cu` failed with NOT READY. LIO needs `DBROOT/pr`, which the prototype had created by hand.
- os-brick 6.1 connected over NVMe/TCP, and then found no controller. It compares the whole sysfs attribute `address`, to which the kernel
  appends `src_addr`. No target can avoid that, so Cinder's default is iSCSI. The test of NVMe/TCP hides that suffix from os-brick.
