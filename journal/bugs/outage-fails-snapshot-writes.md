# An outage failed the writes of a volume with a snapshot

**Finder.** A model tester, on real processes of `679e0ca`.

**Symptom.** With two of three nodes paused for `manager.request_timeout_seconds`, writes failed with `ENOSPC`. The logs were at most 4% full.

**Cause.** A write waited for a preservation when the outage began. That started the period without a commit of `WritePath::IsObstructed`,
and only a commit ended it.

**Fix.** The period also ends once no stream has accepted records for 10 s, unless one has full logs on running nodes.

**Cost.** Such writes wait without a bound, as documented.

**Test.** `PreserverTest.OutageOfAllLoggersRefusesNoWriteThatAwaitedAPreservation` failed before the fix. `RefusedTrimKeepsTheUnitsOfOtherWrites`
had relied on this refusal; a new connection now causes its refusal. It still fails if the release ignores the sent writes.
