# A migration pins the backlog of a cap

**Finder.** The simulation of `long-cap`; a model reproduced it on real processes.

**Symptom.** After a cap, the writes of a volume were refused until the migration of one of its runs had ended.

**Cause.** The new home stayed at the run's lowest watermark for its whole copy, so no log was truncated.

**Fix.** While reclaim is urgent and the other homes are two verified copies, the copy writes the pending records of its
listed range between its steps of 4 MiB, and the manager raises the new home's watermark to theirs. The disk gets its
watermark only at the end.

**Rejected or failed.** Deferring the migration leaves the records that arrive during the copy pinned.

**Cost.** Under a saturating writer the copy spends about half of its time on reclaim. In the scaled simulation the last
refusal is 260 s after the cap instead of 410 s; the analysis had 130 s without any migration.

**Test.** `OverloadTest.SlowMigrationReleasesTheRecordsThatWritesWaitFor`. On real processes, writes resume within 26 s
and continue during the copy. With ten times the backlog and the queue depth, they resume within 42 s.
