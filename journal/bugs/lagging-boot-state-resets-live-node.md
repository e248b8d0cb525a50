# A lagging `PoweringOn` caused the power-off of a paused node

**Finder.** A model tester, by reading.

**Symptom.** On virtual time, a node that was paused soon after its boot got `ForceOff` under a cap.

**Cause.** `IsProcessLost` took every state but `On` as proof, although a standard BMC may lag by 150 s.
That needs a reading during the probe of the node.

**Fix.** Within 150 s of the last heartbeat or of the election, a registered node must also refuse a connection.

**Cost.** A cap aborts the uncommanded boot of a crashed server up to 150 s later.

**Test.** `FaultyBmcTest.LateReportOfARestartDoesNotResetAPausedNode`, which failed without the fix.
`PausedNodeWhoseBmcStillReportsABootIsNotReset` covers a new leader, and passes without it too.
