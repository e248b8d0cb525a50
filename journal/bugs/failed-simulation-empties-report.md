# A failed simulation emptied the previous report

**Finder.** A model tester.

**Symptom.** `simulate --trace missing.csv --html keep.html` left an empty file. The timeline and the event log had the
same bug.

**Cause.** The files were truncated when they were opened, before the run.

**Fix.** A file is still opened early, so that a bad path fails at once, but is truncated at its first write.

**Cost.** None. A run that fails later leaves its partial timeline and event log.

**Test.** `test_file_is_replaced_only_by_new_output`.
