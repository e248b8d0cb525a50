# A restore lost the rack label of a node without a journal

**Finder.** The fault simulation: seeds 103013715 and 103040840 at `9e2bd77`. Not run on real processes.

**Symptom.** After the loss of a large rack and of etcd, no volume served until that rack's nodes were removed.

**Cause.** No surviving journal had the `NodeRecord` of one of those nodes, so it was restored without a label. The missing
nodes then seemed to span two racks, for which a cold start waits.

**Fix.** A node journals the label of each peer with its ID. A restore uses it for a node without a record, if the journals
agree. With that, both traces at `9e2bd77` first differ at the cold start's decision, and pass.

**Cost.** One appended field of `KnownNodesRecord`.

**Test.** `JournalReplicatorTest.RestoreKeepsTheRackOfANodeThatOnlyAViewNamed`, which failed without the fix.
