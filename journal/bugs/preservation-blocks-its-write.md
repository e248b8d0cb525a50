# The units that a write preserved blocked that write

**Finder.** The fault simulation: seeds 103007850, 103011549, 103013106, 103021917 and 103034939 at `9e2bd77`. Not run on
real processes.

**Symptom.** With one home behind a broken link, a volume with a snapshot and small backlog bounds took no write at all.

**Cause.** The write waited for the preservation of its units. Their records reached `manager.max_offloaded_size` or
`manager.max_map_entry_count`, so it then waited for a reclaim to every home.

**Fix.** The admission of a write ignores the first 1 MiB and 256 logged ranges of the snapshot store. Enabled only from the
break of the links, that lets each seed pass at `9e2bd77`.

**Rejected.** Remembering the admission of a waiting write does not survive the failover that a broken link causes.

**Cost.** A volume with snapshots can exceed its backlog bounds by that much.

**Test.** Both cases of `SnapshotBacklogTest`, which failed without the fix.
