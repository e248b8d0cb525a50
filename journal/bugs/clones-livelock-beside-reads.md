# Clones of a volume that is being read never serve

**Finder.** A model tester, on real processes.

**Symptom.** With 16 clones of a busy origin, a read of a clone got no reply in 180 s.

**Cause.** A clone resent each read of the snapshot after 40 s, so the origin's queue held only abandoned calls. Copies
on demand joined that queue at background priority.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost. A range that a client awaits is requested with
`is_urgent`. The origin reads it at client priority, in a queue of its own.

**Rejected or failed.** Without resends, a read of a clone no longer noticed that its origin's homes were lost;
`SnapshotFaultTest.CloneContinuesWhenTheHomesOfItsOriginReturn` showed that. The waiting read now checks it.

**Cost.** An appended field, which a `d4f34c0` origin ignores. An awaited range can be read twice. Reads of a snapshot's
export keep background priority.

**Test.** `ClusterOverloadTest.ClonesServeWhileTheirOriginIsRead`.

## A read waited 20 s for log space

**Symptom.** That test failed after unrelated changes of timing: one 512-byte read took 20.5 s.

| Phase of that read | Time |
| --- | --- |
| Until the background copy's call became urgent | 0.30 s |
| The origin's urgent read of 1 MiB | 0.06 s |
| The log write, nearly all of it waiting for space in full logs | 19.55 s |
| The mark, likewise, and the read itself | 0.54 s |

**Cause.** The saturated origin disk was a wrong guess: urgent reads took 11 to 64 ms. The background copy made a range
of 1 MiB active before it read it, so a client that needed one unit of 64 KiB waited for all 16, and exempted them from
the background limit of 75% log fill. Ten such reads filled the last 16 MiB log, and reclaim needed 19 s to free a
segment. The limit was also checked only once for each 1 MiB, which lets 16 clones exceed it together.

**Fix.** `CloneCopier::CopyInBackground` reads a range and waits for log space before any unit becomes active. A snapshot
is immutable, so the data stays valid; it is written only to units that are still unmarked. A client copies its own
units. The limit is checked before each record of 256 KiB. The slowest read of the test takes 0.065 s.

The table has the test's workload with other start times and read offsets: six runs with 16 MiB logs, three with
4 GiB logs. Each cell has the slowest read of all runs, and the time until all 16 clones are copied.

| Logs, readers of the origin | Before | Limit checked per 1 MiB | Per record (chosen) |
| --- | --- | --- | --- |
| 16 MiB, 16 | 11.1 s; 728-1,206 s | 0.16 s; 762-1,363 s | 0.17 s; 1,290-1,481 s |
| 16 MiB, 0 | 4.0 s; 46-54 s | 2.5 s; 51-62 s | 0.06 s; 82-114 s |
| 4 GiB, 16 | 0.86 s; 473-1,531 s | 0.12 s; 498-1,533 s | 0.11 s; 456-1,025 s |
| 4 GiB, 0 | 0.84 s; 8-9 s | 0.09 s; 9 s | 0.09 s; 9 s |

**Cost.** Four marks for each 1 MiB instead of one. Where log space limits the background copy, it takes about 1.7 times
as long. A check per 1 MiB avoids most of that, but still stalls reads for seconds.

**Test.** `ClusterOverloadTest.ReadOfACloneDoesNotWaitForTheBackgroundCopy`.
