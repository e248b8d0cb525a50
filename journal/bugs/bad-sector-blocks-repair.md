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

A write to a part of the damaged unit also stopped the replacement's reclaim, because a replacement stored only whole
units. The manager now commits the unit's other sectors as `absent_ranges` before it writes the part. Reads and a catch-up
ignore them, and the copy fills them later.

With two lost homes, the blocked copy also took every step of its run, so the second replacement was never added. Additions now
come first, and the targets rotate after a failure (`DamagedSourceTest.BlockedCopy*`).

**Rejected.** Invalid sectors in the replacement: a catch-up could not tell them from damage, and would keep stale data.

**Cost.** Feature level 5.

**Later.** A volume stored absent sectors for only about 512 units, and a partial write to a further one pinned the logs. A new home now
[holds exactly the sectors that it has](../homes-hold-extents.md); `DamagedHomeReadTest.PartialWrites*` writes to 1,024 damaged units. What remains is the damaged
disk's own limit of about 10,000 partly valid units, and 65,536 held ranges in a volume.

**Test.** `DamagedSourceTest.Copy*`, `DamagedSourceTest.FailedHome*`, `PartialHomeTest.PartialWrites*` and
`PartialHomeTest.ReadsAndCatchUp*` failed before the fix. `tests/faults/test_incomplete_homes.py` uses real processes.
