# A chain of bypassed homes was never copied while the readable home was down

**Finder.** A model tester, on real processes of `679e0ca`. The [second bypass](failed-replacement-pins-logs.md) had caused it.

**Symptom.** A home and its replacement were bypassed and returned, and the other home failed. Reads worked, but no copy
started, and writes failed with `ENOSPC`.

**Cause.** A copy needed an available readable home, or none at all, and the homes of a chain do not catch up.

**Fix.** An available bypassed home is a source too, if available replacements have all of its later writes.

**Cost.** None is known.

**Test.** `IncompleteHomeTest.ChainOfBypassedHomesIsCopiedWhileTheReadableHomeIsDown`.
