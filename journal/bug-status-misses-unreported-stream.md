# `status` missed a stream that no report had named

**Finder.** The fault simulation: seed 3849 at `b4034f0`.

**Symptom.** The leader was isolated, and a manager then opened a stream. The leader declared both members failed, but
still showed one copy.

**Cause.** `CountLogCopies` knows only the streams of the last report.

**Fix.** While a manager is down, silent or has not loaded its volume, every node or disk that has failed since the last
report may hold a member of an unknown stream. One limits the count to 1, and two that can form a log pair to 0. With
the controller of `b4034f0`, the seed fails without the change to `volume_status.cc` and passes with it.

**Cost.** During a failover, a volume shows fewer copies than it has. A manager counts as silent only after two
heartbeat intervals.

**Test.** `VerifiedCopyTest.NodesThatFailWhileReportsAreMissingMayHoldAStream`.
