# An erased replacement or bypassed home blocked the repair

**Finder.** A model tester, on real processes of `fb6a8f3`.

**Symptom.** Home A had bad sectors, home B's node was down, and writes made the manager bypass B.

1. The replacement R restarted with an empty disk, and B returned intact. Reads of the damaged units hung although B had
   them, and writes to other ranges failed with `ENOSPC`.
2. B returned with an empty disk. Its catch-up failed repeatedly, R's copy did not resume, and reads of those units hung.

`blocked_reason` was empty, and `accept-loss` had no effect. This was a regression of `6be9e67`.

**Cause.** Only a readable home could be outdated. An incomplete one was given up only beside a verified home, which A
could not become without B. Only R's units showed where B was still current. Without any readable home, one start on an
empty directory gave an incomplete home up without consent.

**Fix.** Every home with data can be outdated: `status` reports it, it takes no reclaim or catch-up, `--destroyed` does not
count it, and a verified home or `accept-loss` gives it up. A bypassed home stores its `unchanged_ranges`, serves them
without a replacement, and stays listed until a home is verified.

**Cost.** The state of a volume with bypassed homes grows by about 512 ranges, and two for each known damaged range. The
list keeps the longest ranges and those with known damage. A unit outside it is lost if A and R both lose it.

**Test.** The `IncompleteHomeTest` cases with an erased or abandoned home, and `tests/faults/test_incomplete_homes.py`.
