# Units that a replacement has intact were marked as lost

**Finder.** A model tester, on real processes of `fb6a8f3`.

**Symptom.** Home A had a bad sector, and home B's node failed. The replacement R copied every other unit and stayed
incomplete. A got 30 further bad sectors, and the operator ran `node remove B --destroyed`. 27 units then returned `EIO`
permanently, although R had 26 of them intact. With a second replacement, 30 units were lost, of which R had 29.

**Cause.** Reads knew only readable homes and logs. A writer proved at most that its own home lacked a range, so A's scan
or the copy to another replacement marked it as lost. A rebuild without any readable home lost all of R in the same way.

**Fix.** A read that finds no readable copy asks every listed replacement and bypassed home (`IncompleteHomeReader`), and
waits for one that is unreachable. The extension of a lost range asks them too. A replacement's disk now rejects a read of
an unwritten unit, because a repeated write makes a unit unwritten for a moment.

**Rejected.** Marking no loss while a run lists a replacement: two replacements would wait for each other.

**Cost.** A read of a destroyed unit waits, instead of failing, while a replacement is unreachable or runs an earlier release.

**Test.** The first five tests of `IncompleteHomeTest`, and `test_unit_that_a_replacement_has_is_not_marked_as_lost`.
