# Review of the batched control plane and of trims without a record

A model that had not written these changes reviewed them in about 25 minutes, on four shared cores of a host with a load of 75 to 130.
It checked the promises P1 to P4 of `docs/concepts.md`. It found no lost write and no stale read.

## Findings

| Finding | Evidence | Outcome |
| --- | --- | --- |
| Moves overcommitted disks. `RepairScheduler` checked a target only if a placement had *started* since the call of the policy. One that was reserved before it, and committed after its snapshot, was missed. | Found by reading. Sixteen clients created, resized, snapshotted and deleted volumes for 60 s on five nearly full servers, while drains started and ended. The fullest disk was placed to 103% and 123% in two runs, and to 100% without drains and at `b278678` (one run each). | Fixed, with `RepairSchedulerTest`. Five runs then reached 100%. |
| The mutation `trim-without-barrier` did not compile, which would have ended `tests/mutations/run.sh`. | An unused private field | Fixed. `DeposedManagerDoesNotAcknowledgeATrimOfUnallocatedExtents` catches it. |
| The replacement of `test_bulk_writes.py` was less strict. | Below | Its first configuration is back. |

## Real processes

| Check | Result |
| --- | --- |
| Thirteen randomized fault schedules, in which clients record each request, and a model checks each sector, block status and snapshot. Five ran with reports of changed volumes only. | No violation in 121,000 writes, 113,000 reads, 8,000 trims and zeroings, and 150 read-backs of snapshots |
| Their faults | 131 power cuts, 110 kills and 113 pauses of a controller, etcd member or gateway, 58 pauses of a node, 173 partitions, 46 caps, 8 sheds, 18 drains, 19 clones and one restore. Two sheds reported that a needed copy kept them from their cap, as P3 requires. |
| Earlier reproductions: 15 of power control, 4 of metadata, 5 of revocation, deletion, resends and large cuts | All pass. One more, a large cut on 47 nodes, did not finish its setup in 400 s, and has no verdict. |
| 40 clones, each racing the deletion of its snapshot or origin | Each of the 21 created clones had the right data. In two cases both commands succeeded. |
| 19 volumes without streams after `cluster down`; the manager of one is paused, and resumes after the failover and a write | Reads return the latest data |
| The mutation `spare-newer-connections` | Breaks P2 in 72 of about 170 seeds. Seeds 1 to 12 pass without it, and five of them fail with it. |

## Checked only by reading

| Question | Answer |
| --- | --- |
| Does code take a revision for one transaction? | Journals, restores and the rollback check compare revisions of one key. `ListModified` resumes after the highest revision of a snapshot, which holds all of that revision's keys. |
| Do nested transactions exceed etcd's limits? | 64 transactions of at most 64 operations, and 512 KiB. A larger one goes alone. |
| Does a power-off rest on a read after the `draining` commit? | Yes: the client rejects a response below its highest revision. Later pages name the first one's revision, so a compaction fails the list. Only the leader deletes a `VolumeState`. |
| Can a gateway miss a revocation? | It reads the revocation key before the record, and only one function removes a grant. |
| Does the policy's thread race with the event loop? | They share only the previous plan. The thread iterates it, and the loop's lookups write only a cursor that iteration does not read. No thread sanitizer was run. |
| Can a trim without a record be lost? | It needs an empty write queue, no snapshot or clone, a record in this epoch since the last handshake, and the read barrier. A resend gets the first outcome. |
| Can a passing write change the data? | It passes neither an overlapping write nor the first unsent one. |

## Changed tests

**`test_bulk_writes.py`.** It failed with a backlog bound of 2 GiB, and was moved to the default bound with the same limit of 128 MiB/s.
The new case is valid: it gets 147 MiB/s with a steady backlog. But it has a larger margin, and dropped the configuration that failed.

I first restored the old case as an expected failure, which was wrong: it passed at the next rebase, and then failed again. The rate
oscillates with a period of about 25 s, the old case averaged 60 s, and `simulate_load` reads 11 or 12 intervals, depending on its polling.
One seed gave 124 or 136 MiB/s. The case now runs for 600 s, with its first configuration and limit. [A second model](promise-check-of-0.4.0.md) has checked that change.

| Build | Seeds 1 to 3 over 600 s, MiB/s |
| --- | --- |
| `9121d32` | 128.8, 128.2, 129.9 |
| `d0450ea` | 136.2, 134.2, 135.0 |

**The others** are as strict as before.

| Test | Change |
| --- | --- |
| `test_cap_recovery.py` | An expected failure must now pass. |
| `export_directory_test.cc` | A revocation also writes the revocation key, as the leader does. |
| `metadata_restore_test.cc` | The gap of IDs follows the new limit of volumes. |
| The tests of placement, policy and alerts | New signatures and change counts, with the same assertions |
| `fair_share_test.cc` | The pacing level has left that function, and its test went with it. `pacing_test.cc` covers the new rule. |
