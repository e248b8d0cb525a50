# `morning-surge` failed with `--racks`

**Finder.** A model tester.

**Symptom.** The preparation reported that the logs did not fill.

**Cause.** It paired the logs of consecutive nodes, which share a rack, and a manager opens no stream on such a pair.

**Fix.** It pairs logs of separate failure domains.

**Cost.** None.

**Test.** `test_morning_surge_fills_logs_across_racks`.
