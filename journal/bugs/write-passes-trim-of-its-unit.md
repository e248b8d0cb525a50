# A write passed a waiting trim of its own snapshot unit

**Finder.** The fault simulation: seed 102488 at `237896e`.

**Symptom.** The logs stayed full, and no write succeeded.

**Cause.** A write may pass a waiting trim of another range. The ranges were compared by bytes, so a write to the same
unit was logged before that unit was preserved. Reclaim then needed more log space than the reserve has.

**Fix.** The ranges are compared by units. With only this change, the seed's trace is the same up to that write, and
then converges.

**Cost.** None.

**Test.** `PreservationTest.WriteDoesNotPassAWaitingTrimOfItsUnit`.
