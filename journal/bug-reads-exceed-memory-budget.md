# Concurrent reads exceed the memory budget

**Finder.** A model tester, on real processes.

**Symptom.** With 1,024 reads of 1 MiB outstanding, a node of 512 MiB reached 860 MiB.

**Cause.** Neither the data of reads in progress nor unsent responses were charged.

**Fix.** A miss reserves its data in the new use `client_reads` before it calls a disk, and keeps it until the
connection has less than 4 MiB queued. It releases it while it waits for a boot. A connection whose peer reads nothing
for 10 s is closed, so that a paused gateway cannot block the reads of another.

**Cost.** Each volume can exceed the limit by one read. The nodes of homes and logs still do not charge their read
buffers.

**Test.** `test_reads_of_a_paused_gateway_stay_within_the_memory_of_a_node` (859 MiB with `d4f34c0`) and
`OverloadTest.MissesWaitForTheirMemory`. In the tester's script the peak is 147 MiB, also with a paused gateway.
