# Giving up a copy

## Problem

At `135e439`, `node remove`, `node drain` and `disk replace` decided from the leader's cache of reports, partly
in the CLI. Two removals at once destroyed an archive, because each counted the other's home. A pause of 3 s
made a removal skip its drain. A new leader's missing report read as an empty log, with 128 MiB live. Fault
seed 5232828 showed the same kind in the manager: it dropped a migrated home while an erased one counted.

## Options

| Question | Option | Result |
| --- | --- | --- |
| When may a node go? | Count the other copies, under a lock | Rejected unbuilt: it still reduces the copies, and counts homes on servers that died while off |
| | **When no stored record names it** | The leader counts nothing. Each drop is the manager's decision, made once |
| Store that a drain has ended? | A flag in the `NodeRecord` | Rejected unbuilt: a metadata restore can bring back the flag without the drain |
| | **Verify once in each term** | One listing of the volume states, as for a power-off |
| How does a manager drop a home? | In memory first, as before | The drop releases log records, so a failed comparison cannot undo it |
| | **Omit it from the snapshot, and remove it after the commit** | After a conflict, the stored state decides, which also covers an unknown outcome |
| Who boots the other homes? | `needed_nodes` of the report | Rejected unbuilt: under a cap it outranks awake volumes |
| | **The stored `is_leaving` mark** | Has the priority of a repair. The mark waits for the volume's last copy, so one boot serves all runs. The energy of these boots was not measured |
| Does a drain fit? | Sum the free space | Ignores racks and run sizes |
| | **Run the placement on a copy of the cluster** | No second placement rule |

## Evidence

Seeds of the first 1,000 that break a promise with a fix reverted:

| Mutation | Seeds |
| --- | --- |
| `release-failed-node` | 18 |
| `end-drain-on-report` | 23 |
| `drop-home-unverified` | 0 at first, then 6 |

The durability checker counts the damaged machine as a copy, so it could not see the third. A fault now erases
the remaining home during a migration, and checks that the source stays.

## What failed

- Slowing the drained disk by up to 2 s an access failed 3 of 400 seeds. From 500 ms a disk counts as failed,
  so that damaged a second machine. The delay is now at most 400 ms.
- An `undrain` 0.3 s after a drained server was erased let a stream open on its ended boot. With the partner
  destroyed, the recovery saw lost records. A cancellation now waits until the node answers or counts as failed.
- Under a 30% shed of six servers, two removals made no progress for 200 s, because the cap had powered off a
  copy target. They wait and say so. Moving the target to a powered server is not built.
- The first version counted a removed server as off at once, and exempted it in the cap checker. A review found
  that one lost BMC command left it on for good. The removal now stays pending until the BMC reports it off.
- The reconciler counted a leaving home as a copy when it removed unreadable homes. In seeds 21300639 and 23102453
  the drop was stored but its commit timed out, and a desired home was lost during the retries. Both homes then left
  the run, so nothing held back truncation. A leaving home now counts neither as a copy nor as a second rack.

## Consent to a single copy

`--destroyed` without repair space left runs with one home, also for new writes, and said so only afterwards. It now runs the real repair
planner on a copy of the state, and refuses without `--allow-single-copy` if a run would keep one home. Comparing free bytes was rejected, because it ignores
racks, run sizes and the homes' partners. [A review](review-log-pipeline-and-power-defaults.md) found the estimate exact in eight clusters.
The estimate has not been timed with 30,000 volumes.
