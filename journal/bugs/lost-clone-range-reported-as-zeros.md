# Block status reported a lost range of a clone as zeros

- **Found by:** a model tester.
- **Symptom:** Reads failed, but `nbdcopy` and `backup create` succeeded and stored zeros.
- **Cause:** A range that was lost before its first write was not in the allocation map.
- **Fix:** `RunTable` allocates each lost range, also when it loads an older state.
- **Cost:** None.
- **Test:** `SnapshotFaultTest.LostUnitOfACloneIsAllocated`.
