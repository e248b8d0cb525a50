# `node remove --destroyed` of a bypassed home blocked the manager's event loop

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** A read waited for a bypassed home, because the other home had a bad sector. After the removal of the
bypassed home's node, the manager's node used a whole core and served no volume.

**Cause.** `ReadPlanner::SelectSource` returned the bypassed home although its disk was removed. `RangeReader::Read`
neither read that source nor reported the piece as lost, and planned it again without a suspension.

**Fix.** Since `a854fe1` the planner selects no bypassed home, and `IncompleteHomeReader` skips removed disks.
`RangeReader::Read` now also sleeps for 1 ms after every 64 attempts, so that no plan can block the event loop.

**Cost.** None.

**Test.** `RemovalDelayTest.ReadThatWaitsForABypassedHomeFailsOnceItsNodeIsRemoved` hangs on `9e2bd77`. The tester's
script passes. No test needs the sleep, because no known plan repeats without a suspension.
