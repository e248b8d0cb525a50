# A new leader exceeded a hard cap beside a silent BMC

**Finder.** A model tester.

**Symptom.** A BMC fell silent after its node had exited, and the leader changed. Five hosts were then on under a cap of
four.

**Cause.** The pending shutdown was only in the leader's memory.

**Fix.** A host with a silent standard BMC counts as powered unless the record `confirmed-off` lists its last boot.

**Cost.** A server that an older release powered off counts while its BMC has been silent since the upgrade, until it is
declared unpowered.

**Test.** `FaultyBmcTest.NextLeaderCountsAHostWhoseBmcFellSilentInItsShutdown`. `NextLeaderDoesNotCount*` guards the
opposite error.

**Second instance** (`emergency-ignores-confirmed-off`, found by a model tester). After a leader change, a complete
emergency exited with 1 if the BMC of a host that was confirmed as off had fallen silent. `FindPoweredNode` now uses the
confirmation. The test is `FaultyBmcTest.EmergencyOfTheNextLeaderDoesNotWaitForAHostThatWasConfirmedOff`.
