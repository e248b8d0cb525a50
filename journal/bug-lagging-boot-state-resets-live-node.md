# A lagging `PoweringOn` caused the reset of a paused node

**Finder.** A model tester, by reading.

**Symptom.** On virtual time, a node that was paused soon after its boot got `ForceRestart`.

**Cause.** `IsProcessLost` took every state but `On` as proof, although a standard BMC may lag by 150 s.

**Fix.** Within 150 s of the last heartbeat or of the election, a registered node must also refuse a connection.

**Cost.** A host that hangs in an uncommanded boot is reset up to 150 s later.

**Test.** `FaultyBmcTest.PausedNodeWhoseBmcStillReportsABootIsNotReset` and
`LateReportOfARestartDoesNotResetAPausedNode`.
