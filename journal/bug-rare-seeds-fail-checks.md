# Rare seeds fail the checks of `status` and of the plan's input

**Finder.** The simulation, in 58,000 seeds from 110,000,000. Not run on real processes.

| Seeds | Violation |
| --- | --- |
| 110020167, 110042846 | `status` shows two copies of a sector that has one home and no log record. Another machine is damaged. |
| 110056526 | `status` shows two copies of a logged sector while one of its loggers is down. |
| 110044651, 110054421 | The policy's copy of the volumes differs from the leader's state. |

No seed lost data or served a stale read. An operator who trusts that count could give up the last copy, though.

**Cause.** Not established. The count comes from [the managers' reports](bug-status-misses-unreported-stream.md), which now omit unchanged volumes;
those two changes were made separately. Both seeds of the plan's check fail after a restore of the metadata, just after a commit of a `VolumeState`.

**Fix.** Open; none was tried.

**Test.** `test_status_and_plan_input_match_the_cluster` is expected to fail.
