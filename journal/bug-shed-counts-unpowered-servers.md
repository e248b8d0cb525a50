# A shed after a partial outage powered nothing off

**Finder.** A model tester, in the fix of `shed-during-outage-caps-at-zero`.

**Symptom.** With 2 of 6 servers unpowered, `power shed 30%` exited with 0 and saved no power.

**Cause.** Every recently failed server counted in the base of the shed.

**Fix.** Failed servers count only if they are the majority. The cap then stores their number, and while their boots
fail, the plan applies the percentage to the others. The command waits for that, or for the return of a failed server.

**Cost.** A shed during a smaller outage sets a lower cap, which stays when the servers return. `CapRecord` has one more
field, which an older leader may drop.

**Test.** `CapTest.ShedAfterAPartialOutageCountsThePoweredServers` and
`ShedWithoutMostServersAppliesToTheOthersUntilPowerReturns`.
