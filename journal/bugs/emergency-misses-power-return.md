# An emergency missed the return of power

**Finder.** A model tester; mostly a regression of the fix of `lagging-bmc-off-trusted`.

**Symptom.** Servers that regained power within 150 s of a leader change, or whose BMC never reported `Off`, were forced
off until `power restore` or the hold time.

**Cause.** Only a server that this leader had confirmed as off was evidence of returned power.

**Fix.** The record `confirmed-off` hands the confirmations, and the boots that a BMC has not reported yet, to the next
leader. That leader therefore also distrusts a lagging `Off`. An uncommanded boot after an outage of both a node and its
BMC is evidence too. A server whose BMC was silent at the deadline gets one boot timeout before it is powered off.

**Rejected or failed.** A boot timeout after every silence of a BMC could miss a deadline that can be met.

**Cost.** One etcd write for each change. After a BMC outage that has already missed the deadline, a host without a node
can stay on for about 110 s more; repeating `power emergency` ends that. A server that lost its power before it was
reported off, and is still booting 5 s before the deadline, is forced off, because it cannot be told from a hung one.

**Test.** `FaultyBmcTest.ReturnOfPower*`, `LaggingOffStateDoesNotCompleteTheEmergencyOfTheNextLeader` and
`test_emergency_ends_when_servers_boot_after_an_outage_of_their_bmc`. `BmcOutage*` guard the opposite errors.

**Second instance** (`new-leader-forces-off-returning-servers`, found by a model tester). If the servers and their BMCs
lost power before any node had committed `off`, and the leader then changed, the returning servers were forced off.
`TrackBmcOutage` required a heartbeat in the current term, because a boot that the previous leader had commanded must not
end the emergency. `EmergencyRecord::completed_boots` now lists the nodes without such a boot when the emergency begins.
Any other node counts once it has been silent in this term for longer than such a boot can take, about 260 s; an earlier
boot of it cannot be told from one that began before the emergency. The tests are
`FaultyBmcTest.ReturnOfPowerEndsAnInheritedEmergency*`, `ReturnOfPowerEndsAnEmergencyThatBeganAfterALeaderChange` and
`test_emergency_ends_when_a_failed_server_boots`.
