# Transient disk errors

A file system that was full for 10 s failed its disks until an operator restarted the nodes. These options were reasoned, not timed:

| Option | Verdict |
| --- | --- |
| Retry the command below the logger | A waiting append holds the epoch fence, which blocks its volume's recovery on the whole node. |
| Reload only the failed log and home table | Recovery trusts a member that has not restarted, so each disk would need its own boot ID. |
| Probe the device, then start a new boot in the process (chosen) | It reuses the verification after a crash. The node's volumes fail over once, so the probe interval also doubles across recoveries. |

The probe writes the range that failed. A superblock is already allocated, so rewriting it would succeed on a full file system.
The first version waited a fixed time before its spin-up, and overlapped an earlier one in about 1 of 10,000 fault seeds.
