# Fault simulation

## Design

A history checker sees a missing second copy only if the first is then destroyed. So the durability checker
scans the bytes on the simulated disks, which identify their write, and needs no second fault: "acknowledge
after one copy" fails 386 of 1,000 seeds. Bugs that need a particular interleaving are far rarer: "skip the
read barrier" fails 7, even with a fault built for it (a manager and one gateway cut off together).

Volumes are at most 512 KiB, so a seed takes about 60 ms of CPU time. Each runs in a forked process, so an
assertion fails one seed instead of the sweep.

## What it found

| Bug | Component | Failing seeds |
| --- | --- | --- |
| Wrong data: a paused gateway replayed an abandoned write, because the client's new gateway already held the attachment and did not increment it | gateway | 1 of 1,000 |
| Wrong data: a zeroed range of a disk file read as valid zeros (`disk-model.md`) | disk | 39 of 1,500 |
| A silent but live node was power-cycled after a timeout | controller | 12 of 100 |
| Records that only one member accepted filled every log, and open streams grew without bound | manager | 73 of 1,000 |
| A hedged record that committed late was never truncated | manager | 12 of 1,000 |
| A reset was sent on evidence from before a pause | controller | 1 of 8,000 |
| Abort on a disk of a node that the leader had not loaded | controller | 1 of 8,000 |
| Recovery waited forever for a member removed after its index was fetched | manager | 1 of 8,000 |
| Failed re-logging used up the recovery reserve | manager | 2 of 150,000 |
| Interrupted recoveries used up the recovery reserve | manager | 4 of 150,000 |
| A migration dropped the last powered home while its target was powering off | manager | 1 of 250,000 |
| A late commit recreated the epoch record of a deleted volume | controller | 1 of 250,000 |

All are fixed. The first fix of the migration race only read the target's record before the drop, which
left the duration of one commit as a window. Three ways to close it were considered:

| Option | Assessment |
| --- | --- |
| The drop's transaction compares the target's revision | The manager's memory is the source of truth, and a drop there raises the run's lowest watermark. A conflict would have to undo that, or an unknown outcome would list a freed home again. |
| The controller ignores undesired homes | A placement that changes back defeats it, and a cap that leaves only the undesired home powered would block forever. |
| Each side stores its intent and then reads the other's | Chosen. It costs one more commit for each migrated run, and every snapshot stays valid. |

Every traced full-log deadlock had 64 KiB logs. The zeroed-range bug passed 150,000 seeds unnoticed, because
no fault produced it: a sweep says nothing about faults that it does not inject.

## Reaching deferred reclaim

Only 1 of 400 seeds ran a deferred pass. A deferral needs `passthrough` disks and about 45 overwrites that
are larger than an extent, and ends 1 s after the last one. The clients' rewrites of 5 KiB qualified only with
the smallest extents, and were short. An additional client now sizes its writes by the extent and prolongs each
burst by 24 s. 560 of seeds 4,001 to 20,000 run a deferred pass, and none fails. `truncate-deferred-writes` is
caught in 31 of the first 1,000 seeds, of which 34 run such a pass.

The client changes the execution of the seeds that have it, at most one in twelve. `trust-rolled-back-log`,
the mutation that is hardest to catch, is caught in 41 of seeds 1 to 12,000 with the client and in 45 without:
six seeds were lost and two gained, too few to tell masking from chance. Only one of the first 1,000 seeds
catches it now, so an unrelated change can leave none.

## A valid frame of zeros

Seed 86,089, alone in 100,000, never converged: a node exited at every boot. Damage had left the nonce of its
identity file and zeroed the size and the checksum. The CRC32C of no bytes is 0, so the frame was intact, and its
undecodable body was fatal. Log tables and trailers use the same frames. An empty body now counts as damage.

## Checks that were changed after they failed

These edits relaxed a check. [test-review.md](test-review.md) has a second review of each.

- "Open streams are bounded" counted earlier epochs, whose streams must stay open until a recovery
  completes. It now counts one epoch. That was a wrong guess: the accumulating streams were the bug
  "interrupted recoveries used up the recovery reserve", which the check had caught in 67 of 4,000 seeds
  and which I then found again in only 4 of 150,000. Open streams must now span at most two epochs.
- "No reset of a live node" now exempts a process that has not served for 1 s. A BMC command cannot be
  conditional, and a process that is still registering refuses connections like a dead one.
- "Last powered home" used a plan sampled every 100 ms and missed a sleep that began just before the
  power-off. It now sees every plan during a drain. It exempts the damaged machine and counts its homes as
  present, because their loss can be discovered milliseconds before the power-off.
- A recovery whose open pair has a failed disk and a restarted partner waits for `disk replace`. I first
  reported that as a hang. It is the operator case of `docs/concepts.md`
  (a member never returns), so the simulated
  operator acts on exactly that condition, checked every 3 minutes.
- Caps and drains of the fault phase could commit after the operator's restore and block convergence. The
  operator now waits for them and restores again.
