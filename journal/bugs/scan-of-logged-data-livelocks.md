# A scan of off-loaded small writes never completes

**Finder.** A model tester, on real processes.

**Symptom.** Of 128 reads of 1 MiB, each of 2,048 log records, 27 completed in 680 s.

**Cause.** The gateway resent each read after at most 40 s, and the manager executed every duplicate, so every response
came too late.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost. A read also no longer moves to a disk that is slow too,
or back to one that it has left.

**Cost.** See reclaim-livelocks-beside-reads.md. A disk now executes a read that has moved to another copy, where it
dropped it after 5 s.

**Test.** `VolumeClientTest.SlowRequestsToARunningManagerAreSentOnce` and
`OverloadTest.ReadsOfManyRecordsOnSlowLogsComplete`. The tester's script passes. With ten connections and the whole
volume, all 512 reads complete in 289 s.
