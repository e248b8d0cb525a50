# Copies that nobody checks

`status` counted copies whose existence nothing had confirmed. Five observations at `135e439` led here.

## Two fault seeds

Both erase one machine after another, as soon as `status` shows all copies.

| Seed | Cause | Fix |
| --- | --- | --- |
| 5036984 | A rebuilt home was readable in the manager's memory, but etcd was slow to store that. The controller still had the previous state, which listed the erased home on the same disk. Each showed two copies, but not the same two. The manager's machine was erased next, and its successor discarded the unstored home. | The report counts a home only if it is intact in memory and readable in the stored state. |
| 5232828 | A desired home had been erased, and its disk was still spinning up for the check. It counted as readable, so the last intact old home was dropped. | A drop needs a confirmation from each remaining home. |

## The 11 single-copy ranges of `power-cut`, seed 1

The first guess was a truncation past a missing home. A dump of each range's copies refuted it: all 11 were
in the last of the 163 runs of one volume, on its surviving home. They had been reclaimed to both homes
before the cut, so that run pinned no log record. The final reclaim ends when the logs are empty, and the
audit ran before the repair had copied that run. No product code was wrong.

The audit now waits for the repair, and skips the files of failed servers, which it used to count. The
same command then reports 0. The audit decides from the free space alone whether a repair fits. Asking the placement policy would have excused a
repair that the policy failed to plan.

## Servers that die while they are off

| Option | Result |
| --- | --- |
| Mark the node `failed` when its BMC is silent | Rejected from the code: a failed node with a silent BMC counts as powered, so an outage of the management network under a cap would power off working servers. The state is also lost with the leader. |
| **Store a separate finding in the node's record** | It changes only the count of copies, placement and repair. |
| Rely on the BMC alone | A BMC outlives a dead main board and dead disks. |
| **Boot each server after 72 hours** ([later 11](slow-parts.md#disks-of-servers-that-are-off)) | A check takes under 90 s in `OffServerTest`. At 120 W and 12 spin-ups that is under 4 Wh by calculation, or 0.5% of the 720 Wh that the server draws while it is off. |

The fault simulation found a further case in its first 2,000 seeds: a boot that registers and dies before its first
heartbeat left the node `off` for the leader, and `on` in etcd, so nothing monitored it.

## Empty directories

With both homes on empty directories, the manager declared the data lost and built two empty homes. When
the right directories returned, garbage collection erased them. Showing 0 copies fixed only the display.
An outdated home now stays listed until another home is verified, or an operator accepts the loss. Keeping
only the last one was not enough, because either directory may be the one that returns. The price is that the
volume's writes stay in the logs until then.

## Copies of a directory

A copy from the current boot has the current disk generations, so only the original process can reveal it.
Requiring a flag for every change of address was simpler, but would break the move of a stopped node.
A new address is therefore accepted if the previous one refuses connections and the generations are current.

## Can the fault simulation find these?

Of the first 1,000 seeds, 158 fail without the probe of the previous address, and 3 without the monitor of
servers that are off.
