# Deep write queues cause false broken links and failovers

**Finder.** A model tester, on real processes.

**Symptom.** On links of 1 Gbit/s, 120 volumes at queue depth 128 caused 1,952 failovers in a minute.

**Cause.** Probes queued behind 256 MiB of data, or were refused by the full queue. Writes and appends were resent while
their first copies were queued, and managers opened further log pairs for them.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost. A long send queue has a ping after each MiB, and a peer
that answers anything is not reported. Requests without data pass a full queue. A stream does not count as failing while
its appends wait for a busy link. On links of 100 Mbit/s, three of four runs still stalled with saturated links: the
journal call before a stream's first commit timed out behind the appends, and each timeout resent them. It now has a
silence timeout, as have the index pages of a recovery. A heartbeat's report that timed out is repeated only after a
response, or after 5 s; those two changes have no test.

**Cost.** In the script's burst, single writes still wait up to 88 s.

**Test.** `LinkMonitorTest.PeerBehindALongSendQueueIsReportedOnlyOnceItIsSilent` and
`RemoteCallTest.PeerThatOnlyReadsALongSendQueueIsNotSilent`. The tester's script passes. At 100 Mbit/s, with ten times
the time to drain, it passed in one run of one; `JournalReplicatorTest.ReplicationOfAStateOutlastsTheQueueOfABusyPeer`
covers that.

**On a starved host.** The script passes at `53fb3e4` with a load average of 45 on 32 cores. With 167, and with 294 at `731211e`, it
reported broken links and failed managers over. The second of those runs verified all data. [Overload is no fault](../overload-is-no-fault.md) has the cause and the fix.
