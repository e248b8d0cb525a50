# A rebuild stops at the limit of lost ranges

**Finder.** A model tester, on real processes of `9bf788d`.

**Symptom.** Every home was empty, and the logs held 18,000 scattered writes. After `volume accept-loss` the rebuild
stopped at 16,384 lost ranges and pinned the logs. `status` did not name the limit.

**Cause.** Each gap between two logged writes is a lost range. `RunTable::MarkLost` had the same limit as client writes,
and also refused a range that would merge with another.

**Fix.** Partial. `MarkLost` accepts 65,536 ranges, and any range that touches a lost one. At that limit `status` asks
for a trim or a write of lost ranges, after which the rebuild resumes. A range without any readable home or log record
no longer waits 20 ms for its confirmation.

**Cost.** The lost ranges of a volume can take about 1 MiB of each commit of its state.

**Test.** Both tests of `LostRangeLimitTest` failed before the fix, in an earlier form with one run. The tester's script
passes.

**Still open.** Above 65,536 ranges the rebuild waits for that trim; `tests/faults/test_open_damage_bugs.py` shows it. The state
is one etcd value, so an unbounded list must be stored elsewhere, which was not attempted. Merging lost ranges across the writes
between them would lose acknowledged data.

A denser encoding would only move the limit. The logs can hold 8 million scattered writes of a volume, and their positions in 1 TB need at least 9 MB, against 1.5 MB for one etcd request.
Invalid sectors on the new home are no way out either, because a disk bounds its partly valid units. The held ranges of homes are in the same value, and so do not help.

One design has no limit: fill each lost sector with a secret pattern, and store only the coarse ranges in which a read must look for it. Snapshots, clones, backups and block status would all
have to recognize the pattern, and one omission would return it as data. It was not built, because the present behaviour is safe: the logged writes keep two copies and stay readable.
