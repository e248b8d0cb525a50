# status counted a crashed node while it booted

- **Found by:** A model tester, on real processes.
- **Symptom:** `node restart` of a crashed, erased node raised the copies from one to two.
- **Cause:** Only the state `failed` excluded a node, and `unplanned_boot_id` rises only at the registration.
- **Fix:** A node that is down without a stored power-off holds no copy. Its view requires verification in the next
  boot, so managers agree.
- **Cost:** None known.
- **Tests:** `VerifiedCopyTest.CrashedNodeIsUnverifiedWhileItBoots`.
