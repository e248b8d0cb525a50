# A shed after a partial outage powered nothing off

**Finder.** A model tester, in the fix of `shed-during-outage-caps-at-zero`.

**Symptom.** With 2 of 6 servers unpowered, `power shed 30%` exited with 0 and saved no power.

**Cause.** Every recently failed server counted in the base of the shed.

**Fix.** The cap stores how many servers of its base had lost power. Until they return, the plan, the command and its
dry run apply the percentage to the others. Each return is stored, so that a later failure does not lower the limit.

**Rejected or failed.** A model tester found two bugs in the first fix. It excluded a minority from the base, so a 10 s
outage of 3 of 6 servers left a cap of 2, and reads hung (`half-outage-shed-keeps-cluster-off`). It also waited for a
failed boot, which takes 150 s with a standard BMC (`outage-shed-exceeds-two-minutes`).

**Cost.** After a short outage, some shed servers boot again. `CapRecord` has one more field, which an older leader may
drop. The fix caused [`exchange-exceeds-outage-shed`](exchange-exceeds-outage-shed.md) and
[`maintenance-undoes-outage-shed`](maintenance-undoes-outage-shed.md).

**Test.** `OutageShedTest` covers outages of 0 to 10 of 10 servers, with and without a leader change.
`CapTest.ShedAfterAPartialOutageCountsThePoweredServers` checks the reported, planned and enforced limits.
