# Volumes miss the deadlines of the fault simulation

**Finder.** The simulation, at `53fb3e4`. Not run on real processes.

**Symptom.** A volume does not serve within the deadline of the availability or convergence check. No data is lost.

| Seed | What the trace shows |
| --- | --- |
| 104070325 | A partition, with snapshots and logs of 64 KiB. The manager reaches one other node, most of their logs are over 88% full, and writes wait for preservations. |
| 104076382 | A request timeout of 20 s. Each write waits for a preservation until it is refused, with nearly empty logs. It did so before the partition too. |
| 106028817 | A partition, in which a recovery stays blocked. One member of a sealed stream has failed, and the other is unreachable. |
| 106038285 | A partition, in which writes wait for log space. The trace was not read. |
| 106023895 | After a restore, two witnesses never stay powered on. Their declaration as destroyed had failed, because they had not joined yet. |

Release 0.4.0 changed the execution of every seed. These five pass now, which shows no fix; they are in `regression_seeds.txt`.
Seed 110005153 fails instead: with snapshots and logs of 64 KiB, a volume does not serve for 70 s. So does 110028962, for 84 s, and in 110020475 writes wait for log space
until the end. All three have snapshots and logs of 64 KiB. In the first two, over 200 of the last 400 probes are writes that await a preservation, and no log is over a third full.
In the third, the volume keeps committing records and replacing streams, while the loggers refuse appends for lack of space.

**Cause.** Not established. In the second seed the preservations complete in steps of 10 s, which suggests consecutive spin-ups. Seeds
106028817 and 106023895 may be faults of the checker and of the simulated operator; neither was changed.

**Fix.** Open; none was tried.

Later changes altered the executions of those three seeds too, and they are in `regression_seeds.txt`. 124001494 and 124024586 were
[faults of the checker](../../checker-corrections.md#replaced-checks), and probably 106028817 had the cause of the first.

Three of about 13,000 seeds missed a deadline at `5d23f3b`:

| Seed | What the trace shows |
| --- | --- |
| 140005125 | A manager that was cut off from etcd held a gateway's request to retain a connection for 33 s. That gateway had been killed meanwhile, so the connection stayed listed, and a revert was refused. `volume fence` ends that, as the error says. |
| 140008600 | In a partition, a fallback pair had a disk that never completed the append, probably in a stuck spin-up. A manager waits 45 s for a spin-up, and the check allows 40. |
| 140012755 | A partition with snapshots and logs of 64 KiB: two logs are full, and a home that their reclaim needs is unreachable. |

**Test.** None, because every change of the code alters the execution of a seed.
