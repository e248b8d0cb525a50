# A new node relabelled the SCSI disk of another node

## Found by

A model tester, on `scsi_debug` disks in a guest at `d4f34c0`.

## Symptom

A new node started with one disk of a stopped node. That node then rejected its own other disks as replaced.

## Cause

Labels were written before the node knew its identity, and were compared only with each other.

## Fix

Opening the disks writes nothing. The registration calls `DiskArray::ClaimDisks`, which compares each superblock with
the cluster and the node, and only then writes labels. An array ID in the data directory was rejected by reasoning: a
node that loses that directory must still start on its disks.

## Cost and limits

A machine that joins as a new node with its old disks is refused until they are formatted. Before, it started with all
of them failed.

## Tests

`test_disk_of_another_node_is_refused_and_unmodified` in `tests/hardware/guest/test_scsi_reuse.py`.
