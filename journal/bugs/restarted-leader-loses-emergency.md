# A restarted leader loses an emergency that began without etcd

**Finder.** A model tester, on real processes.

**Symptom.** etcd was paused, `power emergency` succeeded, and the leader was killed and restarted. In 2 of 7 runs it won
the next election, and booted every server.

**Cause.** Only the standby had a copy of the emergency, and `Election::SetLeader` discarded it when another process won,
because the versions of different leaders were not comparable.

**Fix.** A change of the emergency raises the upper half of its version to the term, so every request of a later term
supersedes every earlier copy. A standby keeps its copy until a leader that has loaded the metadata answers, and sends it
with each probe. A candidate keeps it for its own term. A leader adopts it unless it knows the same or a later version, or
the hold time has passed.

**Rejected.** A delay of the restarted process's claim would only make the race less likely, and would not cover a third controller.

**Cost.** One more field in `ProbeLeaderRequest`, which earlier releases ignore.

**Limits.** The emergency is lost if every process that knows it exits before etcd returns. If the only holder of a copy is paused
or cut off at the election, the new leader boots servers, and powers them off when the copy arrives during those boots.

**Test.** `EmergencyHandoverTest`. Three cases fail without the fix, and the other four guard against the return of an ended emergency.
