# A revert completed after the loss of its snapshot

- **Found by:** a model's design review.
- **Symptom:** Waiting clients got a partly reverted volume without an error.
- **Cause:** The manager treated the loss as the end of the revert, so that clients would not wait forever.
- **Fix:** The intent stays, reads fail, and `status` gives the reason. Deleting the lost snapshot ends the intent.
  Marking the volume as lost was rejected, because that destroys data which an operator may want.
- **Cost:** The volume is unavailable until that deletion.
- **Test:** `SnapshotFaultTest.PartlyRevertedVolumeFailsReadsUntilItsLostSnapshotIsDeleted`.
