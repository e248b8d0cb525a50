# The flow model

## Problem

The request-level simulator ran `provider-week` at 40,000 to 55,000 requests/s on 12 servers. Its week on 600 servers has about 30 billion requests.
`policy_screen` was fast, but had no cache, log space, queueing, scrub or controller, and repeated the execution of plans.

## Decision

Only the data path is replaced. `FlowNode` uses the real `RegisterNode`, `HeartbeatSender`, `SwapToPoweredOff`, `SpinController` and meters,
inside the real `SimulatedCluster`, and adds estimated busy time to the disks. A change of the leader or the policy therefore needs no change of the model.

| Option | Result |
| --- | --- |
| Count the generated requests | Not built. It would give both models the same bursts and would support traces, but its time grows with the load. |
| Draw counts from the rates | Kept. Bursts and per-minute variation differ from the request-level run of the same seed. |
| Report and plan every 5 s | Kept as the default up to 2,500 volumes. 18 hours of 600 volumes take 128 s. |
| One report and one plan in 60 s | Kept for larger runs. The same run takes 27 s, and the error of its energy rises from 0.5% to 1.3%. |
| Several threads | Not built. The volumes' code is 16% of the profile, and the leader is one event loop. |
| Sampled request-level windows | Not built. They need a loader for caches, logs and backlogs. The model therefore has no latency percentiles. |

## Agreement

Virtual time, `sas-10k`, three racks, `adaptive` unless named, one run each. The constants were adjusted once, to the first two rows and three hours of `always-on`.
The other runs were compared only afterwards. `kCopyTransferShare` was 0.7 in all of them; it became 0.9 with direct copies, without a new comparison.

| Workload, servers, start hour + hours, seed | Use | Request level, disk kWh | Disk error, 5 s / 60 s | Cluster error | Spin-ups: requests / 5 s / 60 s | Slow reads, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| `provider-week`, 12, 53 + 5.5, 7 | Fit | 2.510 | +0.1% / +0.4% | -0.1% / +0.5% | 205 / 188 / 190 | 18 / 24 / 23 |
| Unlabelled `office-week`, 12, 63 + 19, 9 | Fit | 6.691 | -0.6% / +3.2% | -0.3% / +1.1% | 402 / 352 / 291 | 41 / 45 / 40 |
| `provider-week`, 12, 113.5 + 18, 8 | Check | 7.432 | +0.5% / +1.3% | +0.1% / +0.7% | 554 / 510 / 542 | 7.6 / 9.6 / 9.1 |
| The same, `always-on` | Check | 12.156 | Not run / +0.3% | Not run / +0.1% | 0 | 3.3 / not run / 3.2 |
| `provider-hard-day`, 6, 64 + 16, 11 | Check | 3.671 | -0.9% / -0.2% | -0.3% / +0.1% | 316 / 282 / 277 | 13 / 17 / 23 |
| `late-workers`, 12, 113 + 36, 12 | Check | 11.688 | -2.1% / +1.3% | -1.4% / +0.6% | 1,217 / 1,018 / 1,120 | 11 / 11 / 9.2 |
| Aged `night-pollers`, 12, 63 + 20, 21 | Check | 5.559 | +1.4% / +2.2% | +0.6% / +1.6% | 446 / 389 / 446 | 51 / 50 / 42 |

The first three hours of the third row were seen once before the adjustment, beside a request-level run that was then discarded.
Most of the energy is the idle power of the disks that the policy keeps spinning, which is why coarse estimates of I/O suffice. These parts agree less:

- Scrub covers two to three times as many bytes. The real one skips homes without a write.
- Appends cost 14% too little by day, and up to 77% too much at night, since the log writer pipelines its commits.
- The final reclaim takes up to 2.5 times as long.
- With steps of 60 s, a stalled scan counts all reads of its minute: 7,597 reads over 1 s on the hard day, against 1,833, and 549 with 5 s.
  That run fails the volume gate, which the request level passes. The shed reserve's check also failed falsely there, so long steps omit it.

## Speed

[The manual](../docs/flow-model.md#accuracy-and-speed) has the table. **Both targets are missed**: a week on 600 servers needs about four hours instead of one, and
`provider-week` on 12 needs four minutes instead of one. The host had five runnable threads for each core. The profile on 600 servers at night, at 0.7 s a step, is flat:

| Part | Share |
| --- | --- |
| The model's volumes and disks | 16% |
| `PlanMoves`, which scans every run each minute: `PlanRackSeparation`, `SpaceMap`, `PlanReplacements`, `BuildClusterLoad` | At least 17% |
| Applying reports | At least 5% |
| Plans, the ledger, directives, meters and allocation | The rest; no function exceeds 3% |

By day a step takes three times as long. On 60 servers, the top of that profile is the encoding and applying of `VolumeState`s:
each move of a log group rewrites the state of all its volumes. A real leader pays for that too.
The next gains are therefore in the leader: an incremental `PlanMoves`, and no new layout when only streams change.

## Wrong guesses

- I expected 4 µs for each volume and step. It is 23 µs at night, and mostly not in the model.
- The first version read a catch-up from the logs. A manager prefers a spinning home that has the data.
- The first request-level run of `provider-week` booted servers every 30 minutes "for a full log", and the model did not. The fault was in the simulator:
  `LogPruner` kept only the one-sector records of snapshot tables, so managers found damaged logs. Its regression test had 6,289 checksum mismatches before the fix.
