# Reads of one slow disk are resent forever

**Finder.** The simulation, seed 1500218099.

**Symptom.** With 252 ms added to each access of the only complete home, a read and a repair failed for 30 minutes.

**Cause.** `RangeReader` allowed 30 ms for each range, and resent the read to the same disk, behind its expired
attempts.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost.

**Cost.** See reclaim-livelocks-beside-reads.md.

**Test.** `OverloadTest.ReadsOfManyRecordsOnSlowLogsComplete`, with 400 ms for each access. It was not reproduced on
real processes.
