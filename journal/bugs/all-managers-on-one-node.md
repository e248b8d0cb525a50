# After an emergency, one node kept the managers of all volumes

**Finder.** A model tester, on real processes.

**Symptom.** After `power emergency` and `power restore`, one node managed all 240 volumes. Reads over 20 ms rose from
0.02% to 3.3-9.8%, against a target of 1%. No data was lost.

**Cause.** The first node that boots gets every unassigned volume. `RebalanceVolumes` skipped each volume whose load is
under 1/20 of the imbalance, so a large imbalance of similar volumes stayed.

**Fix.** Such light volumes move if their sum on a node is an imbalance by itself.

**Rejected or failed.** Deleting the lower bound was rejected: one hot volume would then move every idle volume off its
node.

**Cost.** The spread starts up to 2 minutes after the boot, and each handover empties a volume's cache. Fewer than 50
idle volumes stay on one node until they are read.

**Test.** `PowerPolicyTest.ManyLightVolumesOfOneManagerSpreadOverTheCore`; `test_manager_placement.py`, which was the
expected failure.
