# A shed after a partial outage powered nothing off

**Finder.** A model tester, in the fix of `shed-during-outage-caps-at-zero`.

**Symptom.** With 2 of 6 servers unpowered, `power shed 30%` exited with 0 and saved no power.

**Cause.** Every recently failed server counted in the base of the shed.

**Fix.** Failed servers count only if they are the majority.

**Cost.** A shed during a smaller outage sets a lower cap, which stays when the servers return.

**Test.** `CapTest.ShedAfterAPartialOutageCountsThePoweredServers`.
