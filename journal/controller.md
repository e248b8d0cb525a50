# The controller: one plan, many level-triggered executors

## Problem

Failover, repair, power-off and caps all act on the same nodes, and the leader can change between any two
steps. A stored state machine for each operation would need a resume path for each step.

## Design

One loop asks the policy for a plan, and each executor compares that plan with the cached state and takes
one step. Progress is stored only as the records that others need anyway, so a new leader has no resume
path except for an emergency. Every write retries until its outcome is known (`LeaderStore`): otherwise an
epoch that timed out and landed later would leave a volume without a manager.

All figures are from one shared 32-core host at a load average of 25 to 55, with the `-O2` build.

| Measurement | Result |
| --- | --- |
| A write and a read after SIGKILL of the manager; 6 real nodes, `always-on`, 4 runs | 0.40 to 0.80 s |
| The same after SIGSTOP, which only the timeout detects | 1.43 to 1.83 s |
| `status --json`, 600 real nodes on 6 cores: empty; with 2,400 volumes at 1% load | 0.24 to 0.28 s; 0.51 to 0.58 s |
| `power shed 30%` on that cluster, one run | 9.5 s, of which 7 s is the shutdown |
| The controller's own functions in a simulated day of 24 servers at 0.2% load | 6% of 18 CPU seconds |

The difference between the first two rows is the gain from probing a node whose heartbeat is overdue.

## What was wrong at first

- **Resetting a silent node.** The first version reset a failed node after 30 s if most nodes were still
  reachable. The fault simulation flagged 12 of 100 seeds: a paused or partitioned node was forced off. A
  reset now needs evidence that no process runs. A rarer seed (about 1 in 8,000) paused the leader between
  the evidence and the command, so evidence expires after 2 s. A BMC knows no epochs, so a pause after
  that check can still power-cycle a node that has just started, which is equivalent to a crash.
- **Ending an emergency by its deadline.** The leader stored the completion time, and a controller that
  started later ended the emergency. Power failed before that write, and the cluster stayed off for good.
  The record now holds the boot IDs from the start, and needs no write at the end.
- **A permission that outlived its reason.** A partner could fail between the verification and the node's
  swap. The leader now rewrites the record, which invalidates the permission.
- **Failed servers under a cap.** The policy never plans a failed server. Forcing each one off left a
  needed copy off until the cap ended, so the controller now lowers the cap that the policy sees by the
  servers that it must boot itself. Waiting for a crashed server's streams to be re-logged before freeing
  its slot delayed the partner's boot by 12, 19 and 55 s (`solar-day`, three seeds, 5% load), and protected
  nothing: its copies were already unavailable. Without that wait, the 55 s became 4.5 s.
- **`volume create` and spin-ups.** Returning when the manager served let the first write stall for 9.4 s.
  Always waiting for the disks created 327 volumes in two minutes on 600 nodes. Now only the first 8 of a
  burst wait, and 2,400 took under 65 s. [Batches](volume-creation.md) shortened that further.
