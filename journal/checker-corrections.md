# Corrections and additions to the simulation's checkers

A model's analysis of [the rare failures](rare-seed-failures.md) attributed eight seeds to the simulation. Their executions have
changed since, and the corrections below were not replayed on them, so each rests on its argument.

## Replaced checks

**A log in a stuck spin-up (124001494).** The availability check is documented not to count such a log, but counted it as the reachable member of a stream.
In that seed the other member was cut off, so no node could have recovered the volume.

**Slots that are off (124024586).** The check allows three spin-ups, which that seed set to 1 s, while a slot needed 20 s. The volume waited for a log's slot and then
for a home's. Raising the timeout of every seed with slots by 57 s was rejected. The extra time now accrues only while a disk is starting, up to that of three slots.

**Unreported streams.** The status check skipped a volume while it waited for fresh reports. It now requires the copies that such a stream's running members give.
In 131002043 a member's disk had failed instead of its node. The check compared a count that `status` would have refreshed, and now refreshes it in that case too.

**The last readable home (80125778, 80748770, 81330478, 1500006531).** Only `--destroyed` was allowed to take it, but
`volume accept-loss` is documented to do so too. Accepting any home in `abandoned_homes` was rejected: that trusts the product's
own record, and hides 80503953, where an old consent gave up a home ten boots later. The simulated operator now records the
volume, the damaged machine and its boot ID when it starts the command. Each home that was readable must be on that machine, in
that same boot. A bypassed home with its replacement must still remain, and no range may be lost. So the only newly accepted
step is the one that the operator asked for. A command that gives up a loss of a later boot still fails.

**The reset of a live node (80049083, 81436333).** The serving time added up the boots of one process, so a node that had
ended its boot and refused every request counted as live. The time now restarts while the node has no request handler, as it
does for a new process. A paused or partitioned node keeps its handler, and the limit of 1 s is unchanged.

**A blocking cap (80418021).** The operator ended a cap of two machines only for volumes that preceded it. It now also does
so for a later volume whose only powered home is on the damaged machine. A later volume without any powered home still fails.

**A stuck spin-up (103135610 and 104019652 at `679e0ca`, 103035233 at `9e2bd77`).** The availability checker counted a home or a log on
a disk of the damaged machine that could never spin up. No other was reachable, so no product could have served. Such a disk no longer
counts, if the injected fault is a stuck spin-up and the disk is reported as spinning up or failed. Both traces at `679e0ca` first differ
at the violation. A volume that has another home and two other logs must still serve in the same time.

## Unchanged on purpose

- **A slow disk that outlasts its cancelled task (1500218099).** Clearing that delay would hide a livelock of the product.
  A disk below the failure threshold must cost only time, so it stays slow.
- **No range is declared lost (80842789).** An exemption for provisional marks trusted the product's own flag. The check is
  that of `d4f34c0`, and [the product defers the mark](bugs/false-loss-during-recovery.md).
- **A dropped source (81433243).** An exemption for a bypassed source hid a bypass that relied on the erased home. The check is
  that of `d4f34c0`, and the product confirms the remaining home before a bypass. An erasure between that confirmation and its
  commit could still be reported, although no product can prevent it.

## Added checks

**Availability.** The checker of `5c1d3ff` is restored, with the one correction above. It found [another bug](bugs/journal-replication-skips-peers.md).

**`status`.** It only reads, so it changes no execution. Before the fixes of `status` it failed a third of 300 seeds,
and afterwards it found [three more cases](bugs/status-counts-missing-copy.md). It has two parts, because a scan of the disks also
finds truncated records, which hide an erased home. It does not check damage to single sectors, failed disks or the rack counts.

**Zeros.** One zeroing write could explain any number of reads, and an abandoned one excused every later loss of its sectors.
Now each takes effect once, and an abandoned one only before the next write of its client. All earlier conditions remain. A greedy
order takes O(n log n) time, and agrees with exhaustive search on 20,000 random histories; there is no proof. The rule for
abandoned zeroing writes has no false positive in another 20,000, but can miss a replay among several concurrent ones.

## Mutations

| Mutation | Why it survived | Change | Seeds that catch it |
| --- | --- | --- | --- |
| `spare-newer-connections` | The resend started in the nanosecond of the abandonment, so the two had no order. | It follows after 1 µs, and uses an older connection under the default settings too. | Over 20 of 60 |
| `cut-without-hold` | The cuts began within microseconds, and a write after a cut first preserves its unit. | Half of the cuts of several volumes reach one manager 30 to 600 ms late, under load. | 1 of 300 |

Delays of 10 to 100 ms caught `cut-without-hold` in none of 300 seeds.

## Independent review

A model tester found two of these corrections less strict than argued, and both now have the conditions that it specified.
The last readable home must also be in `abandoned_homes`, and a consent ends with its command or the next damage.
The operator ends a cap for a later volume only if its home on the damaged machine is in fact defective.

A second review by a model found that the consent of a failed or cancelled command remained. It now ends with the command,
whatever the result, which required [a fix of the product](bugs/failed-accept-loss-gives-up-homes.md). If a leader is killed
in the milliseconds between storing a consent and its use, the checker reports that too, although the outcome is unknown.

At `f53639d` the whole set ran, with seeds in order until one caught the patch. None of 3,000 caught `journal-only-on-manager`, which 18 had
at `5f38e93`. The requests that wait for a second journal, added since, store their frame on a path that the patch leaves intact.
The patch now removes that path too, and 4 of the first 600 seeds report a broken promise, the first being 360.

## Gaps that a model's reading found in 0.4.0

These are open.

- The extra time for slots accrues while any disk starts, also one that the volume does not need.
- The gates skip a field that a flow report lacks, without a message.
- Unexpected fencing is in effect detected only for `tenant0`.
- `SuspendHomeNode` selects its damaged machine under a narrower condition than in 0.3.0.
- The fault simulation runs no snapshot schedule; it issues the same operation directly.

## Corrections before release 0.4.0

| Check | What was wrong | Replacement |
| --- | --- | --- |
| A hard cap holds once it is met | A plan takes up to 300 ms. The checker took one that had started before the cap for the cap's plan (seeds 140001638 and 140008415 of `5d23f3b`). A trace showed that the first plan with the cap powered a server off. | It waits for a plan that has started since the leader knew the cap, as `power cap` does. |
| At most 16 open streams | The new clusters of 16 and 24 servers have logs for a volume's 12 groups of up to four pairs. A first guess of 20, from the pairs of a bulk writer, was wrong. | Still 16 with up to 8 servers; in the new clusters 52, the bound of the product |

New in the seeds: 16 or 24 servers (4%), whose disks are small enough for several partners unless they have thin volumes, which rightly ran out of space, or racks, which [exposed a bug](bugs/open/third-home-blocks-separation.md) that the larger disks now avoid; `volume set-replicas`; a probe that requires full clusters to refuse a write; and a checker for the order of overlapping
writes. That checker catches `accept-successor-early` in 56 of 200 seeds, and `resend-replaced-sectors`, which only a unit test had caught, in 10.

The whole set of mutations ran again, partly at `5d23f3b` and partly at `0c99dc8`, and every one was caught. `skip-fence` had stopped compiling and was repaired.
A model that did not write them judged both replacements sound, by reading. It also took 20 for the bound, and suggested the distinction by size that the check now has.
