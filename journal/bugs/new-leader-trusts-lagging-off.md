# A new leader trusted a lagging `Off`

**Finder.** A model, by reading; the fault simulation found two gaps in the first fix.

**Symptom.** A node exited soon after its boot, and the leader changed. The emergency then succeeded with that host on.

**Cause.** Only the leader's memory held that the BMC had not reported the boot yet.

**Fix.** The record `confirmed-off` lists such boots, and the next leader counts their servers as on until the BMC
reports `On`, for at most 150 s.

**Rejected or failed.** The first fix missed a further boot within the lag, and a node that exits before the next
reading: 4 of 2,000 seeds failed.

**Cost.** If such a server is really off, commands and its next boot wait for up to 150 s after the election.

**Test.** `FaultyBmcTest.LaggingOffStateDoesNotCompleteTheEmergencyOfTheNextLeader` and `NextLeaderDistrusts*`.
