# The gateway disconnected slow readers as stalled

**Finder.** A model tester.

**Symptom.** 2 of 14 pipelining readers at 8 MB/s got `EIO`.

**Cause.** A request waited until the whole send queue was short, which a pipelining client prevents. Delivered replies
kept their leases, and counted as no progress.

**Fix.** A request waits only for the bytes up to its own reply. 64 KiB sent or received count as progress, which also
covers one slow large write.

**Cost.** A client that transfers 13 KiB/s keeps its memory.

**Test.** `NbdServerTest.SlowPipeliningReaderIsNotStalled` and `SlowWriterIsNotStalled`.
