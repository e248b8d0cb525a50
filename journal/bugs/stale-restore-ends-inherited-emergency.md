# An earlier restore ended an inherited emergency

**Finder.** A model, on real processes.

**Symptom.** While etcd was paused, a UPS sent `power restore` and then `power emergency`, and the leader was killed. Its successor
continued the emergency, admitted the retry of the earlier restore, and booted every server on battery.

**Cause.** The standby's copy had the `EmergencyRecord` and its version, but not `PowerOrderRecord::senders`. A repeated emergency that
changed only the senders produced no copy at all.

**Fix.** The copy carries the `PowerOrderRecord`, and exists until its version is stored. A leader that adopts the copy replaces its senders.

**Rejected.** A merge of the senders cannot order two boot IDs of a host. The wrong order would refuse every request of the current boot.

**Cost.** One more field in `ProbeLeaderResponse`, which earlier releases ignore.

**Limits.** The leader, the standby and the successor all need the fix. A restore that the successor admits before
[a late copy](open/power-limits.md) arrives still supersedes it.

**Test.** `UnsavedOrderTest`. All six cases fail without the fix.
