# volume sleep without a manager aborted the leader

- **Found by:** A model tester, on real processes.
- **Symptom:** The leader ended with `std::out_of_range`.
- **Cause:** `CollectManagerReport` looked up node 0.
- **Fix:** It returns if the volume has no manager.
- **Cost:** None known.
- **Tests:** `VerifiedCopyTest.SleepOfAVolumeWithoutAManagerEnds`.
