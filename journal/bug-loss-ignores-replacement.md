# Units that a replacement has intact are marked as lost

**Finder.** A model tester, on real processes of `fb6a8f3`.

**Symptom.** Home A has a bad sector, and home B's node fails. The replacement R copies every other unit and stays
incomplete. A gets 30 further bad sectors, and the operator runs `node remove B --destroyed`. 27 units then return `EIO`
permanently, although R has 26 of them intact. With a bypass and a restart of R, a second replacement is added, and 30
units are lost, of which R has 29.

The result is no regression: `9bf788d` also loses the units that its R has, and never copies the rest. Since `6be9e67`,
however, a replacement can stay almost complete for a long time.

**Cause.** From the code: the guard in `HomeWriter::ExtendLostRange` needs `HoldsTruncatedWrites`, which is false without
a bypass. A's scan (a retry every 2 s) therefore marks the loss before R's copy (a backoff of up to 60 s) completes. With
the guard, the writer of a second replacement proves only that its own home lacks the range, and never queries R.

**Fix.** Open; none was tried. Suggested: before `MarkLost`, query the valid ranges of every other listed replacement,
and read an intact range from there (`AllowReplacement`). If one is unreachable and not removed, fail with
`kUnavailable`. A smaller fix for the first case: a readable home's writer marks no loss while the run lists a replacement.

**Test.** `test_unit_that_a_replacement_has_is_not_marked_as_lost` is expected to fail. It pauses R during the removal
to fix the order of the scan and the copy. The case with a second replacement has no test.
