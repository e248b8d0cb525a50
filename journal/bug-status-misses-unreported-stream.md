# `status` misses a stream that no report has named

**Finder.** The fault simulation: seed 3849 at `b4034f0`.

**Symptom.** The leader was isolated, and a manager then opened a stream. The leader declared both members failed, but
still showed one copy. In this seed the members were in fact running.

**Cause.** `CountLogCopies` knows only the streams of the last report.

**Fix.** Open; none was attempted. The count could fall by the number of nodes that have stopped since that report. The
seed passes without `b4034f0` only because its execution differs.

**Test.** None but that seed at that commit.
