# Some reads starve under a volume limit

**Finder.** A model tester, on real processes.

**Symptom.** With 24 reads of 1 MiB outstanding at 1 MiB/s, single reads waited for minutes.

**Cause.** A read that had queued for 17 s was refused, and its retry joined the tail of the queue.

**Fix.** `ReadVolumeRequest` carries its age, and the queues for the limit, the miss slots and the memory serve the
oldest read first. The refusal remains, because it discards the reads of disconnected clients.

**Cost.** An appended field. Reads of a `d4f34c0` gateway stay in arrival order.

**Test.** `ClusterOverloadTest.NoReadOfALimitedVolumeIsOvertakenRepeatedly`, with 240 reads. The tester's script passes.
At depth 240 the longest read takes 246 s.
