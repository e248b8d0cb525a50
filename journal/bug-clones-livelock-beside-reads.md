# Clones of a volume that is being read never serve

**Finder.** A model tester, on real processes.

**Symptom.** With 16 clones of a busy origin, a read of a clone got no reply in 180 s.

**Cause.** A clone resent each read of the snapshot after 40 s, so the origin's queue held only abandoned calls. Copies
on demand joined that queue at background priority.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost. A range that a client awaits is requested with
`is_urgent`, also if the background copy has it queued. The origin reads it at client priority, in a queue of its own.

**Rejected or failed.** Without resends, a read of a clone no longer noticed that its origin's homes were lost;
`SnapshotFaultTest.CloneContinuesWhenTheHomesOfItsOriginReturn` showed that. The waiting read now checks it.

**Cost.** An appended field, which a `d4f34c0` origin ignores. An awaited range can be read twice. Reads of a snapshot's
export keep background priority.

**Test.** `ClusterOverloadTest.ClonesServeWhileTheirOriginIsRead`.
