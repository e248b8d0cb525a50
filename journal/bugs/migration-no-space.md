# A migration got no space in each night with backups

**Finder.** The simulation, with `--backup incremental`.

**Symptom.** The probe `extent_store.no_space` was hit once each night.

**Cause.** Not confirmed. By the code, placement counts a dropped home as free before its node has collected it. The
refusal starts that collection, and the copy is retried.

**Fix.** None. At `9bf788d`, `simulate --workload office-week --seed 301 --start-hour 42 --hours 12 --backup
incremental` logged no copy that failed for lack of space, on 12 and on 24 servers.

**Cost.** None.

**Test.** None, because it no longer shows.
