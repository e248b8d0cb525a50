# A shed after a partial outage powers nothing off

**Finder.** A model tester; a regression of the fix of `shed-during-outage-caps-at-zero`.

**Symptom.** With 2 of 6 servers unpowered, `power shed 30%` exited with 0 and saved no power.

**Cause.** Every recently failed server counts in the base of the shed.

**Fix.** Open. `b4034f0` fixes it, and both findings' scripts pass there. It is reverted only because its execution of
seed 3849 exposes [another open bug](bug-status-misses-unreported-stream.md). Restore it together with the fix of that
one.

**Test.** `CapTest.ShedAfterAPartialOutageCountsThePoweredServers`, in `b4034f0`.
