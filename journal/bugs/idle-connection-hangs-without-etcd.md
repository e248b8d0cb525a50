# An idle connection hung during an outage of etcd

**Finder.** A model tester, on real processes.

**Symptom.** A manager moved while a connection was idle. In a later outage of etcd, its next read got no reply.

**Cause.** A gateway reread the route only after a failed or overdue call.

**Fix.** A gateway with open volumes reads their epoch pages every 2 s, and refreshes each outdated route.

**Cost.** One etcd request every 2 s for each gateway. A move in the last 2 s before the outage is still missed, like a
failover during it.

**Test.** `ManagerChannelTest.IdleConnectionFindsAMovedManagerInAnOutageOfTheStore`.
