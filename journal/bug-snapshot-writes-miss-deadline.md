# Volumes with snapshots miss the deadline of the availability check

**Finder.** The simulation, at `92582e7`. Not run on real processes.

**Symptom.** A volume commits no client write for 60 s of a partition, although a node could serve it. No data is lost.

| Seed | What the trace shows |
| --- | --- |
| 104070325 | Logs of 64 KiB. The manager reaches one other node, most of their logs are over 88% full, and writes wait for preservations. |
| 104076382 | A request timeout of 20 s. Each write waits for a preservation until it is refused, with nearly empty logs. It did so before the partition too. |

**Cause.** Not established. In the second seed the preservations complete in steps of 10 s, which suggests consecutive spin-ups.

**Fix.** Open; none was tried.

**Test.** `test_volume_with_snapshots_serves_within_a_minute_of_a_partition` is expected to fail. A change of the product can change
the execution of these seeds without fixing anything.
