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
