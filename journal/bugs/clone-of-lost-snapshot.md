# A clone could start from a snapshot that was lost meanwhile

- **Found by:** a model's design review.
- **Symptom:** By reading: `volume clone` succeeded although its snapshot was lost while it waited for the placement
  mutex.
- **Cause:** The commit rechecked only the existence of the snapshot.
- **Fix:** It also checks the loss.
- **Cost:** None.
- **Test:** `SnapshotFaultTest.CommitOfACloneRefusesALostSnapshot`.
