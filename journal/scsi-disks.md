# SCSI disks

## Problem

A node had only files, so the product could not stop a real platter. Only the chosen options were built; the others
were rejected by reasoning. Nothing was measured on a physical drive.

## I/O

| Option | Result |
| --- | --- |
| The node's io_uring | Its 128 completion slots are shared, so four hung disks would stop all I/O. Where the kernel denies io_uring, a hung disk would block the event loop. |
| READ and WRITE through `SG_IO` | Sense data would give the address of a medium error, but the kernel's retries and request splitting would be lost. |
| 33 threads for each drive (chosen) | libsgutils blocks, so a thread was needed anyway. A context switch is negligible beside a seek. A medium error costs a second failed read, to find its sector. |

## Which disk has which index

| Option | Result |
| --- | --- |
| The order of `--device` | A shell pattern shifts every later index when one disk dies, and all of those would fail. |
| A list in the data directory | It is lost with the boot device, although the disks are intact. |
| The index in each superblock | Nobody would know that the disk with the highest index is missing, or which of two disks for one index is current. |
| Every disk's label lists all WWNs (chosen) | It needs no other state. A blank disk takes the index of one that is only unplugged, which counts as damage to that machine. |
