# The dashboard showed old values as current

**Finder.** A model tester.

**Symptom.** The page stayed in colour for a paused or deposed leader. Events had no date, a new date range showed the
old saving, and a new leader drew all past reads as its first sample. An oversized token hid the form, and a refresh
could swallow a click.

**Cause.** Only a failed request marked the page as stale. The timeline took the cumulative counters of each first
report as an increase.

**Fix.** The page turns grey by the age of its values, and while the leader's term is unconfirmed. The timeline
subtracts the first report of each volume that predates the term, which also corrects the latency alert. Events have
dates, a new range hides the old report, a token above 4,096 characters is rejected, and a pressed table is not
replaced.

**Cost.** One more request for each refresh. Up to 10 s of reads at the start of a term are not sampled.

**Test.** `tests/controller/test_dashboard_freshness.py`.
