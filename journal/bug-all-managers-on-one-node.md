# After an emergency, one node keeps the managers of all volumes

- **Found by:** A model tester, on real processes.
- **Symptom:** After `power emergency` and `power restore`, one node managed all 240 volumes. Reads over 20 ms rose from
  0.02% to 3.3-9.8%, against a target of 1%. No data was lost.
- **Cause:** The first node that boots gets every unassigned volume. `RebalanceVolumes` skips each volume whose load is
  under 1/20 of the imbalance, so a large imbalance of similar volumes stays.
- **Status:** Open; no fix attempted.
- **Test:** `test_managers_spread_over_the_core_after_an_emergency` is expected to fail. It enforces the boot order with
  maintenance, so it covers the missing rebalancing, and not the race of the boots.
