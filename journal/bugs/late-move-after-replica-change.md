# A move was stored after a change of the replica count

**Finder.** Fault seeds 150012434, 150029611 and 150036318, at `78ce5ef`, once the seeds ran `volume set-replicas`.

**Symptom.** After a decrease from 3 to 2, a volume kept three homes for each run, or a drain placed both of its homes in one rack. No data was lost.

**Cause.** The policy's thread had planned the moves for three replicas, and `RepairScheduler::CommitMoves` stored them milliseconds after the decrease.

**Fix.** The scheduler plans again if any replica count has changed since the plan began.

**Test.** The three seeds are in `regression_seeds.txt`, and fail without the fix. There is no unit test.
