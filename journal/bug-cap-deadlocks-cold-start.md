# A hard cap during a cold start can keep every volume from serving

**Finder.** A model tester, on real processes. It is a regression of the fix of row B3.

**Symptom.** With `always-on` and no rack labels, a cap of 5 of 9 servers arrived during the boots. No volume served
until the cap ended. A restore with a cap in its backup did the same. It did not show with `adaptive` or with three
racks.

**Cause.** The cold start waits for nodes that the cap keeps off. An exchange drains a running node, which needs
managers, and none is assigned before the wait ends.

**Fix.** None; open. `status` now names the cap as a cause. `power restore` ends the wait, and so does
`controller.allow_majority_cold_start` unless a restore precedes it. The policy should exchange only nodes without
streams until the history is confirmed, and ignore their managers.

**Rejected or failed.** Letting a majority serve under a cap was rejected, because that restores the stale reads of row
B3.

**Test.** `test_cold_start_serves_under_a_cap_that_keeps_earlier_nodes_off` is expected to fail.
