# A new leader ended an emergency without a return of power

**Finder.** A model tester.

**Symptom.** After a leader change, servers that had powered off while their records said `draining` booted on battery.

**Cause.** The new leader cancelled such a drain before it had detected the node's failure. That set the state `on`, which
`DetectPowerReturn` counted as a boot.

**Fix.** That state counts only with a heartbeat that is later than the BMC's reading.

**Cost.** None known.

**Test.** `ShutdownLatencyTest.CancelledDrainOfAnUnpoweredNodeDoesNotEndAnEmergency`, with 40 latencies of the store.
