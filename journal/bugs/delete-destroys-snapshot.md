# `volume delete` destroyed a new snapshot

- **Found by:** a model tester.
- **Symptom:** `snapshot create` succeeded while `volume delete` waited for a client, and the deletion then succeeded
  too.
- **Cause:** The snapshots were checked before the wait, outside the placement mutex.
- **Fix:** `VolumeService::DeleteVolume` checks them under the mutex of its commit.
- **Cost:** None.
- **Test:** `SnapshotFaultTest.DeletionKeepsASnapshotThatWasCreatedWhileItWaited`.
