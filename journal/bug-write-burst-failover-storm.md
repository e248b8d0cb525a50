# Deep write queues cause false broken links and failovers

**Finder.** A model tester, on real processes.

**Symptom.** On links of 1 Gbit/s, 120 volumes at queue depth 128 caused 1,952 failovers in a minute.

**Cause.** Probes queued behind 256 MiB of data, or were refused by the full queue. Writes and appends were resent while
their first copies were queued, and managers opened further log pairs for them.

**Fix.** Calls that read or write data have a silence timeout (`runtime/call_timeout.h`): it expires only if the peer
answers neither other calls nor pings, or if a message is lost. A long send queue has a ping after each MiB, and a peer
that answers anything is not reported. Requests without data pass a full queue. A stream does not count as failing while
its appends wait for a busy link.

**Cost.** In the script's burst, single writes still wait up to 88 s. Link failovers have no rate limit.

**Test.** `LinkMonitorTest.PeerBehindALongSendQueueIsReportedOnlyOnceItIsSilent` and
`RemoteCallTest.PeerThatOnlyReadsALongSendQueueIsNotSilent`. The tester's script passes.
