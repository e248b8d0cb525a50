# Background copies of clones left no log space for their clients

**Finder.** The simulation: `ClusterOverloadTest.ClonesServeWhileTheirOriginIsRead` failed at `fb6a8f3`.

**Symptom.** A read of a clone took 15.6 s, against the test's bound of 15 s.

**Cause.** Background copies started at a log fill of up to 90%, and wrote after their reads whatever the fill was by
then. The copy that a client awaited then waited for reclaim.

**Fix.** A background copy starts and writes only below a fill of 75%.

**Rejected or failed.** One uncommitted background write for each clone changed nothing.

**Cost.** A clone makes no background progress while the logs are over 75% full. Clients that themselves copy more than
the remaining space still wait for reclaim.

**Test.** That test, unchanged.
