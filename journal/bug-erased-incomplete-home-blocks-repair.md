# An erased replacement or bypassed home blocks the repair

**Finder.** A model tester, on real processes of `fb6a8f3`.

**Symptom.** Home A has bad sectors, home B's node is down, and writes make the manager bypass B.

1. The replacement R restarts with an empty disk, and B returns intact. Reads of the damaged units hang although B has
   them, and writes to other ranges fail with `ENOSPC`. `9bf788d` and `fdb0c9f` read every unit correctly.
2. B returns with an empty disk. Its catch-up fails repeatedly, and R's copy does not resume. Reads of the damaged units
   hang, and after a partial write to one, writes fail with `ENOSPC`. On `fdb0c9f`, `accept-loss` resolves this case.

Every node runs, `blocked_reason` is empty, `accept-loss` has no effect, and `--destroyed` is refused for the empty disk.
This is a regression of `6be9e67`, the fix of `bad-sector-blocks-repair`.

**Cause.** The bypass now accepts a damaged remaining home. `RunTable::InvalidateIncompleteHome` needs
`HasVerifiedHome()`, which A cannot reach without B. `Home::IsOutdated` needs `is_readable`, so neither `accept-loss` nor
`FindLosses` sees the empty home. `FindHomeToCatchUp` keeps returning B, which blocks `CanStartCopy`.

**Fix.** Open; none was tried. Suggested: record `outdated_boot_id` for bypassed homes too, report both kinds in
`outdated_homes`, let `InvalidateOutdatedHomes` invalidate them after `accept-loss`, and skip them in `FindHomeToCatchUp`.
In case 1, that would lose units that B has; avoiding the loss needs a stored list of the units that R lacked.

**Test.** None. A draft for case 2 was not deterministic: its read hung in 10 of 12 runs.
