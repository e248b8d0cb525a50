# A failover during a revert closed the waiting client

- **Found by:** a model tester.
- **Symptom:** The only client got `EIO` for its first write.
- **Cause:** Each attempt of a revert attached a new connection number, above those of the waiting clients.
- **Fix:** Each intent fences once. `VolumeState::fenced_revert_id` records that, and a handshake waits until it is
  stored.
- **Cost:** One appended field. A manager of `d4f34c0` drops it, which only repeats the fence, so it needs no feature
  level.
- **Test:** `SnapshotFaultTest.ClientThatWaitsForARevertSurvivesAFailover`.
