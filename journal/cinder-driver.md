# The Cinder driver, and what it needed from the API

A prototype of 89 lines provisioned volumes, without TLS or retries, and waited for the copy of each clone.

## Retries

After 503, 504 or a closed connection, a request may have taken effect. Cinder's names are UUIDs, so "already exists" would prove enough for
the driver. It does not prove that the volume serves, and other callers choose their names. The record therefore stores an idempotency key, and a
repetition waits like the first request. A table of keys with expiry times was rejected: it grows, and needs clocks.

## Rename

`cinder manage` renames. Whoever swaps two names must not send a client to the other volume.

| Option | Result |
| --- | --- |
| Keep the bare name valid unless a client may return, as a deletion does | Unsafe. A deleted volume is gone, but a renamed one serves. Without etcd, a gateway resolves the old name from its cache to that volume. |
| Keep the old name as an alias | The name can never be reused, and the aliases grow. |
| **Always draw a token, and fence the old name** | Only the manager's check matters. The user must take the new URI. |

A snapshot's export has no fence token, so the gateway also compares the record's name. The transaction holds every volume lock, because a batch of
creations has names that are not yet in the index. Each detached Cinder volume has a token, so each deletion takes one of the 16,384 fenced names.

## A snapshot of an unfinished clone

The background copy writes after the snapshot's version, so the snapshot would preserve zeros for each unit that was still uncopied.

| Option | Result |
| --- | --- |
| Read those units from the origin, in the preserver and in the snapshot reader | The snapshot needs its own copy of the bitmap, and pins the origin. Not built. |
| Keep the new volume `creating` until it is copied, as the prototype did | Every boot from a template waits for the whole copy. |
| **The clone is available at once; its snapshot waits** | Cinder's snapshots are asynchronous, and promise no instant before `available`. Only the rare case waits. |

## Cinder's contract

- The manager calls `remove_export` when `initialize_connection` fails, also for the second attachment of a live migration. Removing the export
  there would cut off the running guest, so only `terminate_connection` removes it.
- A snapshot of one type can be cloned into another, so the clone request takes a class and a replica count.
- `delete_volume` must succeed for a missing volume, and raise `VolumeIsBusy` for an attached one.
