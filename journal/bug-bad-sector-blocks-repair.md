# One bad sector stopped the repair of a failed node's home

**Finder.** A model tester, on real processes of `9bf788d`.

**Symptom.** A home's node stayed down, and the other home had one latent bad sector. The replacement got none of the
511 intact units after it, the logs filled, and writes to other ranges failed with `ENOSPC`.

**Cause.** The unit's only intact copy was unreachable, and that error ended each attempt of the copy. The read also
marked the remaining home as damaged, and the bypass required an undamaged one.

**Fix.** The copy to a replacement omits such units and continues, also after a pass that lacks a source. The home is
not completed and nothing is marked as lost, so a later attempt copies those units. The bypass needs a confirmed
watermark, but accepts damage: the bypassed home stays listed, and reads of those sectors wait for it. Without an
undamaged home, only the need for log space or memory starts it.

**Cost.** After the bypass, the damaged unit is readable only when both the bypassed home and its replacement run, and
it is lost if the replacement is destroyed too.

**Test.** `DamagedSourceTest.Copy*` and `DamagedSourceTest.FailedHomeIsBypassed*` failed before the fix. The tester's
script passes.

**Still open.** A write to a part of the damaged unit itself stops the replacement's reclaim, because a replacement stores
only whole units. Its copy continues, but the logs fill until the node returns or is removed with `--destroyed`, or the unit
is overwritten. Invalid sectors in the replacement are no fix: a catch-up could not tell them from damage, and would keep stale
data. A fix needs a stored list of the absent sectors, which was not attempted. `tests/faults/test_open_damage_bugs.py` shows it.
