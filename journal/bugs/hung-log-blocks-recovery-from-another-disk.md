# A hung log blocked the recovery from another disk of its node

- **Found by:** The availability checker of the fault simulation.
- **Symptom:** After a handover, a volume waited for the index of a working log until another disk of that node had exceeded its spin-up timeout.
- **Cause:** A higher epoch waited for the accepted appends of the volume on all logs of the node. One of them was on a disk with a stuck spindle.
- **Fix:** The epoch still rises for the whole node, but a request waits only for the appends of its own log. Streams are recovered independently.
- **Tests:** `EpochFenceTest.WriteOfOneLogDelaysNoOtherLog`.
