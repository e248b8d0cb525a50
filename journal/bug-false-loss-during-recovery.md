# A partial recovery reported a range as lost

- **Found by:** The fault simulation.
- **Symptom:** A range that an unapplied record held was reported as destroyed until the recovery ended.
- **Cause:** `MarkLost` assumes that the map has every record, which is false while a recovery reclaims.
- **Fix:** Partial. Ranges that only the running recovery has marked are neither logged nor named as lost. The mark is
  still stored, because refusing it would pin the logs that the recovery needs. So the volume shows no copy meanwhile, a
  failover reports the range, and the simulation's checker still rejects that state.
- **Cost:** None known.
- **Tests:** None yet.
