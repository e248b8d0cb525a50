# Log pairs while a rack is declared failed

`PartitionTest.VolumesServeWhileARackIsCutOff` failed on some seeds: every volume stalled, although a spinning
pair outside the lost rack was open. The stall was either about 2 s or a spin-up of 11.5 s.

## Causes

I printed the directed pairs and the health of each stream at every send, on commit 81f9b39e, where the default seed and
one of 48 others fail. The nodes of the rack are declared failed up to 0.6 s apart. The plans in between treat the
remaining ones as working.

| Cause | Evidence | Fix |
| --- | --- | --- |
| The planner replaces a group's most expensive member if all members spin. It checked that after removing the failed member and before refilling, so it gave up a survivor. | Group 6, 9, 1, 8, and nodes 5 to 8 are lost. The next plan has 1, 8, 3, 10, and 10 is in standby. Without 9, no pair outside the rack spins: 11.5 s. | No replacement for 15 s after a failure in a member's failure domain, unless a log throttles. |
| A manager that opens a pair with such a node waits 2 s for its confirmation, even after the node is declared failed and a working pair is directed. | Pair 1 and 6 is directed after node 1 is lost. Pair 6 and 11 follows within 0.3 s, but the reconciler is still waiting: 2 s. | The wait ends when each of its pairs has an unusable member. |
| A manager seals an undirected stream once a directed one is healthy, and an overdue stream counts as healthy for 1.5 s. | The working stream on 8 and 11 is sealed in favour of 1 and 11. | A stream that has stopped committing replaces no other. |

Each fix has a test that fails without it, in `log_planner_test.cc` and `stream_reconciler_test.cc`.

## Options

Refilling a group before the check for spinning members is smaller, but I rejected it unmeasured: the first node that is
declared failed need not be a member, and the new member can spin already. A hold in all groups after any failure would
let one unstable server delay the replacements of a whole site.

The rate limit of hedges and the pipelined log writer were suspected, and play no part in these traces.

## Results

| Commit | Failures on the default seed and 48 others | Runs with a write above 3 s |
| --- | --- | --- |
| 81f9b39e | 2 | 2 |
| 81f9b39e with the fixes | 0 | 0 |
| An unpublished commit with reports of changed volumes only | 2 | 2 |
| That with only the planner's hold | 2 | 0 |
| That with only the shorter wait for confirmations | 0 | 2 |
| That with all three fixes | 0 | 0 |

The third fix was measured by itself only in its test, where a write takes under 0.1 s instead of 1.3 s.
Commit 583e4077 passes 171 seeds without the fixes, because its executions differ. The three tests fail on its code too.

## What remains

A rack that is lost during an ordinary replacement, while the new member spins up, can still leave one spinning member.
