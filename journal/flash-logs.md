# Logs on flash

## Problem

A write waits for two rotating logs, so its p99 cannot fall below about two rotations. Many servers have a flash device. The target with one is a p99 under 2 ms.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is the device? | One more disk of its node, with an empty home region of 16 MiB. Generations, scrubbing, failures and `disk replace` apply unchanged. | A second kind of storage would repeat those rules. |
| Do the disks keep their logs? | Yes. They take over when the flash fills or fails, and a mixed cluster needs them anyway. | Their 5% would be the only gain. |
| Its index | The label of the array stores it, so added disks do not move it | The last index |
| The choice of logs | A cost of -8 in the existing search: more than the traffic of a rack, less than a second member in it. Flash members come first in a group. | Separate groups, which a cluster with two or three devices cannot fill |
| The number of groups | No more than the devices can fill, while each takes at most six times the load of a group of disks | The former count, which sends the surplus groups to disks |
| Memory for its index | Half of the node's | A thirteenth, although it takes nearly all appends |

The cost and the factor of six, which is the ratio of the transfer rates, were chosen by reasoning and not tuned. The model serves one command at a time, which is pessimistic for real flash.

## Result

`simulate --workload office-week --racks 3 --start-hour 58 --hours 0.5`, seeds 701 to 705:

| | Write p50, ms | Write p99, ms | Read p99, ms | Disk energy, Wh |
| --- | --- | --- | --- | --- |
| Logs on disks | 5.8 to 5.9 | 11.9 to 13.4 | 16.0 to 16.4 | 405 to 416 |
| `--set node.flash_log=true` | 0.53 | 1.13 to 1.33 | 16.0 to 16.6 | 417 to 426 |

An eighth of the fault seeds have a flash log, with the faults of any disk. A guest runs a mixed cluster on QEMU's NVMe controller and on `scsi_debug`. No physical device was tested.
The real device is driven through the threads of the SCSI layer, which adds two wakeups to each append.

The setting is off because the reference server has no flash, and the device adds 2 to 5 W to each powered server.
