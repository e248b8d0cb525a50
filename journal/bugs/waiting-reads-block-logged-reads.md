# Reads that wait for a home block reads of off-loaded data

**Finder.** A model tester, on real processes.

**Symptom.** With every home down, a read of an acknowledged write got no reply while other reads waited for the homes.

**Cause.** Those reads kept the miss slots of the run's first home. A read also waited for any fill of its cache block.

**Fix.** A read releases its slot while it waits for a node or a fill. A read that needs no home waits for no fill.

**Cost.** After a boot, only the memory limit bounds how many of the waiting reads reach the disk together.

**Test.** `OverloadTest.ReadsThatWaitForABootDelayNoReadOfLoggedData` and
`OverloadTest.ReadOfLoggedDataDoesNotWaitForTheFillOfItsCacheBlock`. Both variants of the tester's script pass.
