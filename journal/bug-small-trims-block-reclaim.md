# Many small trims livelock reclaim

**Finder.** A model tester, on real processes.

**Symptom.** After 1,024 trims of 4 KiB on each of several volumes, no pass ended, and the logs filled.

**Cause.** The timeout of a batch counted no zero ranges, and each retry repeated the whole batch.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost.

**Cost.** See bug-reclaim-livelocks-beside-reads.md. The node still applies the zero ranges one at a time.

**Test.** `OverloadTest.SlowBatchOfSmallTrimsIsSentOnce`. The tester's script passes.
