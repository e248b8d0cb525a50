# Writes wait for a home that only their manager cannot reach

**Finder.** The simulation: seed 852 of `b33b6f5` with an unrelated repair change.

**Symptom.** "volume 1 has not served for 57 s" during a lasting partition, although two nodes reached every other one.

**Cause.** `manager.max_offloaded_size` was 64 KiB. The preservation of one unit logged 64.5 KiB, so the write waited for reclaim.
A home of the snapshot store was behind a broken link. `ManagerRouter` required only one home of each run, so the manager stayed, and
such a home is rebuilt only after a minute. A backlog that fills without a snapshot has the same effect.

**Fix.** While a volume's writes are delayed, a node that reaches every home is preferred. That counts less than any other dependency.
A manager that reaches every home is not handed over to one that does not.

**Cost.** One more failover. If no node reaches every home, writes still wait for the rebuild. The availability checker does not
allow for that case, so a seed that draws it will fail.

**Test.** `src/simulator/cluster/partition_test.cc`: `FullBacklogMovesTheManagerToANodeThatReachesEveryHome`. Without the fix,
a write takes 62 s.
