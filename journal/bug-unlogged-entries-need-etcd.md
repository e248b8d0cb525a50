# Leftover unlogged entries make writes depend on etcd

**Finder.** A model tester, on real processes of `8cc32c7`. It is a regression of the fix of `snapshots-deadlock-small-logs`.

**Symptom.** An overload had caused a direct preservation, and had ended. etcd was then paused. Writes to new units failed
with `ENOSPC`, although the logs of 16 MiB were at most 20% full.

**Cause.** From the code: the next logged batch awaits `UnloggedEntries::RemoveEntries`, which needs a commit.

**Fix.** Open; none was tried. Suggested: move the entries into the table once a log has space. The direct preservation
stays, because the deadlock needed no fault and never ended.

**Test.** None.
