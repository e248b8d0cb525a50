# Under a shed, a write to an unfinished clone gets no reply

**Finder.** A model tester, on real processes, at `237896e` and `fb6a8f3`.

**Symptom.** With logs of 16 MiB, four unfinished clones and a shed, a write had no reply after 720 s of model time, and
no exchange started. Two of six runs stalled.

**Cause.** Not verified: the copy probably waits for log space without setting `are_writes_delayed`.

**Fix.** None tried; open.

**Test.** None.
