# A crash during an adoption selected an older home

**Finder.** A model tester; the concurrent commands were found by a model's design review.

**Symptom.** The node of the newest unlisted home restarted during `unlisted adopt`. The command adopted an older home
with exit code 0, and `discard` then erased the newest without `--force`.

**Cause.** The verifier took a failed node or disk for an unreadable home, and the search skipped failed nodes.
`discard` compared only sizes and copy counts. A second `adopt` or `discard --force` could also take a candidate during
the verification.

**Fix.** The adoption waits until the node answers or is declared destroyed. The volume stores the watermark of each
adopted home, and `discard` needs `--force` for a newer home or an accepted gap. Both commands are refused during the
verification.

**Cost.** An adoption waits for a dead node until `--destroyed`. `VolumeRecord::adopted_runs` is new; without it, as
after an adoption by `d4f34c0`, `discard` needs `--force`.

**Test.** `UnlistedServiceTest.AdoptionWaitsForTheNewestHomeOnAFailedNode` and `DiscardKeepsADamagedHomeThatIsNewer`.
