# Many small trims livelock reclaim

**Finder.** A model tester, on real processes.

**Symptom.** After 1,024 trims of 4 KiB on each of several volumes, no pass ended, and the logs filled.

**Cause.** The timeout of a batch counted no zero ranges, and each retry repeated the whole batch.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost. With ten times the trims all writes still failed,
because each trim took a read and a journal record. The partial units of a batch now share one write.

**Cost.** See reclaim-livelocks-beside-reads.md.

**Test.** `OverloadTest.SlowBatchOfSmallTrimsIsSentOnce` and `SmallTrimsShareTheirReadsAndJournalRecords`. The tester's
script passes, also with 10,240 trims for each volume.
