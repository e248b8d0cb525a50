# Writes wait on a full fallback pair

**Finder.** The simulation, in seed 104003676 at `679e0ca`.

**Symptom.** A partition left a manager two nodes with three logs each. Its writes waited for log space although it reached
logs that were 8% and 67% full.

**Cause.** No directed pair was reachable, so the manager had opened a pair of its own choice. `SelectPairsToOpen` counted that
stream as healthy when it was full, and the controller replaces only directed pairs. A home was down, so no reclaim freed space.

**Fix.** If no directed stream is healthy and every other healthy one is 90% full, the manager opens a pair whose logs it last
saw below 90%. The seed passes if that applies from the start of its partition.

**Limits.** A manager learns a fill fraction only from its node's appends, so it does not return to a log that it last saw full
while its stream is healthy. It also stays on a full directed pair if it cannot reach the other directed ones. No seed has shown either.

**Cost.** The new pair can spin up two more disks.

**Test.** `WritePathTest.ManagerChoosesAnotherPairIfItsOwnChoiceIsFull`.
