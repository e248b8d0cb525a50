# `status` counted an erased log member and a dropped home

- **Found by:** The fault simulation's status checker, in 4 of its first 4,000 seeds. Not run on real processes.
- **Symptom:** One copy too many. In two seeds it showed 1 while the only copy was on a failed node. In two it showed all
  copies, which permits the loss of the next machine, while one of the two was on a failed node.
- **Cause:**
  - `CopyVerifier` recorded a restarted log member as verified even if it lacked records. The stream's damage limited the
    count to 1, and the erased member supplied that 1 once its partner was down.
  - The leader counted the source of a migration that the manager had dropped in favour of a target that then failed. Once
    the leader had the report but not yet the new `VolumeState`. Once it had been cut off, and had neither.
- **Fix:** Only a complete member is verified, as in a recovery. A home does not count if a report that is newer than the
  leader's `VolumeState` omits it. An undesired home does not count if a desired disk's node has stopped since the last report.
- **Cost:** After the failure of a migration's target, the volume shows one copy less until its next report.
- **Tests:** `ErasedLogTest` and both cases of `DroppedHomeTest`. Each failed without the fix.
