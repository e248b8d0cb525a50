# An exchange exceeds a hard shed while a server is dead

**Finder.** A model tester, on real processes. It is a regression of `cb166ca`.

**Symptom.** With one of 8 servers dead, a 50% shed left 3 hosts on. An exchange ran 4 for 40 s, and `status` reported a
cap of 4.

**Cause.** `IsBootAdmitted` checked the stored cap of the whole base, and only the plan applied `OutageShed`.

**Fix.** `PowerMeter::WouldExceedCap` applies the lower limit to every server outside the outage. The command and `status`
report that limit.

**Cost.** Only a power-on shows that a server which stays off has power again, so that is admitted by the cap of the whole
base. If it succeeds and the limit does not grow by a whole server, one server too many runs until another has powered off.
The metric and the alert of the cap count those attempts as powered servers, and therefore use the cap of the whole base.

**Test.** `PartialOutageTest.ExchangeStaysWithinTheShed`. `CapTest.ShedAfterAPartialOutageCountsThePoweredServers`
asserts the reported cap as it did before `cb166ca`, and also that no plan can exceed it.
