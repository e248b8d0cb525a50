# An exchange exceeds a hard shed while a server is dead

**Finder.** A model tester, on real processes. It is a regression of `cb166ca`.

**Symptom.** With one of 8 servers dead, a 50% shed left 3 hosts on. An exchange ran 4 for 40 s, and `status` reported a
cap of 4.

**Cause.** `IsBootAdmitted` checks the stored cap of the whole base, and only the plan applies `OutageShed`.
`ShedAfterAPartialOutageCountsThePoweredServers` asserted the enforced cap before that commit, and now only the planned
one.

**Fix.** None tried; open. Boots of nodes outside the outage should be admitted by `OutageShed::GetMachineLimit`.

**Test.** `OpenShedBugTest.ExchangeStaysWithinTheShed` is expected to fail.
