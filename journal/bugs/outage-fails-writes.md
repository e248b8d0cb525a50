# Writes fail with `ENOSPC` during an outage

**Finder.** A model, on real processes.

**Symptom.** With two of three nodes down for `manager.request_timeout_seconds`, writes failed with `ENOSPC` although the logs were empty.

**Cause.** `WritePath::IsObstructed` took any period without a commit for a lack of space. A model's reading then found a second
path: a backlog of 90% of its bound, or one such log, counted as persistent pressure, although it only slows writes down.

**Fix.** A wait for a log pair, for the append window or for the end of a quiescence does not start that period. The pressure ends once no
stream has accepted records for 10 s, unless one of them has full logs on running nodes. So does the period without a commit; see
`outage-fails-snapshot-writes.md`.

**Cost.** Such writes wait without a bound, as documented.

**Tests.** `WritePathTest.OutageOfAllLoggersRefusesNoWrite`, `...OfAThrottledVolume` and `WritePathTest.LongQuiescenceRefusesNoWrite`.
