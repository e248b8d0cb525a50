# Writes fail with `ENOSPC` during an outage

**Finder.** A model, on real processes.

**Symptom.** With two of three nodes down for `manager.request_timeout_seconds`, writes failed with `ENOSPC` although the logs were empty.

**Cause.** `WritePath::IsObstructed` took any period without a commit for a lack of space.

**Fix.** A wait for a log pair, for the append window or for the end of a quiescence does not start that period. Writes are still refused
if the logs or the backlog are nearly full, or if a write waited for a snapshot's preservation or cut when the outage began.

**Cost.** Such writes wait without a bound, as documented.

**Tests.** `WritePathTest.OutageOfAllLoggersRefusesNoWrite` and `WritePathTest.LongQuiescenceRefusesNoWrite`.
