# Concurrent reads exceed the memory budget

**Finder.** A model tester, on real processes.

**Symptom.** With 1,024 reads of 1 MiB outstanding, a node of 512 MiB reached 860 MiB.

**Cause.** Neither the data of reads in progress nor unsent responses were charged.

**Fix.** A miss reserves its data in the new use `client_reads` before it calls a disk, and keeps it until the
connection has less than 4 MiB queued. It releases it while it waits for a boot. A connection whose peer reads nothing
for 10 s is closed, so that a paused gateway cannot block the reads of another. Homes and logs charge their reads to
`disk_reads` in the same way, and read scattered sectors in steps of 4 MiB. The entry lists of re-logging and the other
queued requests of a manager are charged too, which has no test.

**Cost.** Each volume can exceed the limit by one read, and that of `disk_reads` by one for each disk and priority.

**Test.** `test_reads_of_a_paused_gateway_stay_within_the_memory_of_a_node` (859 MiB with `d4f34c0`) and
`OverloadTest.MissesWaitForTheirMemory`. In the tester's script the peak is 147 MiB, also with a paused gateway. With
160 libnbd connections it is 149 MiB. With 160 fio threads on an overloaded host, about half of the connections were
reset; the cause was not confirmed, but the gateway closes a client that reads nothing for 5 s.
`ReadsOfScatteredRecordsStayWithinTheMemoryOfTheirLoggers` and `ReadOfScatteredSectorsDoesNotKeepAllTheirUnitsInMemory`
cover homes and logs.
