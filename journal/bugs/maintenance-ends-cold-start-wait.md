# `start-maintenance` ended the wait for nodes that knew of a rollback

**Finder.** A model tester, by reading. A model then reproduced it in virtual time.

**Symptom.** etcd is rolled back, and the only nodes that know it, in two racks, miss the cold start. The operator puts
them in maintenance to repair them. The cluster then serves from the old metadata, so reads can be stale.

**Cause.** A witness that is off or in maintenance cannot have taken writes, so a majority may serve without it.
`HistoryGate` read both properties from the current records, which commands can change during the wait.

**Fix.** The first leader that waits stores which witnesses could have taken writes, in a new field of `WitnessRecord`.
Every leader uses that list until the history is confirmed. Earlier releases ignore the field.

**Rejected.** Refusing the command during the wait would let the leader power on a server that is being serviced.

**Cost.** Two more etcd commits in each change of the leader. Neither delays it.

**Test.** `MetadataRollbackTest.MaintenanceOfAwaitedNodesDoesNotEndTheWaitOfAnyLeader`.
