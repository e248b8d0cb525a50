# Limits of power control

**Finder.** A model's reading of the documented limits. The first four have an expected failure in
`tests/faults/test_server_resets.py`, and the others name theirs. None loses data.

| Limit | Attempt | Why it remains |
| --- | --- | --- |
| A reset hits a node that started after the controller's last probe | The term and the probe are checked directly before each request | The request can still be delayed in a paused leader, the network or the BMC. `ComputerSystem.Reset` takes only a `ResetType`, so it has no condition and no expiry, and a standard BMC does not know the node's process |
| A silent node is reset behind a firewall that answers with a TCP reset | [ICMP rejections](../firewall-resets-live-server.md) no longer count. Up to 8 other nodes relay a probe, and any answer prevents the reset (`test_node_that_a_peer_reaches_through_a_firewall_is_not_reset`); a silent peer adds 1.5 s to each probe | For a node that is paused, or that the firewall hides from its peers too, the segment equals that of a host without the process |
| The last running home of a volume powers off, and reads wait for a boot | The partner must [answer a heartbeat](../../partner-confirmation.md) after the verification | It can fail after any such check. Only keeping two homes powered avoids that. A blocked recovery is not awaited beyond 15 s, because it serves no reads and may need the slot |
| A shed takes over two minutes | A host that hangs in its shutdown under a hard cap now gets `ForceOff` after 90 s instead of 170 s (`FaultyBmcTest.HardCapForcesAHungHostOffWithinTwoMinutes`) | A BMC may execute a command 150 s late, `node.shutdown_seconds` may be longer, and a deep shed must first move log records. Powering off before that would break the promise about needed copies |
| After its power returns, a server that was dead at a shed boots above the lower limit, until another has powered off (`FaultyBmcTest.PowerOnAfterAReturnOfPowerStaysWithinTheShed`) | The lower limit [applies to every other boot](../exchange-exceeds-outage-shed.md) | Only a power-on shows that the server has power. Making room first would stop a working server for each attempt |
| An emergency misses a return of power in the first 260 s of a term, and lasts until `power restore` or its hold time (`FaultyBmcTest.ReturnOfPowerSoonAfterALeaderChangeEndsAnEmergency`) | [`completed_boots`](../emergency-misses-power-return.md) covers the nodes that had sent a heartbeat to the leader that began the emergency | For another node, the previous leader may have commanded the boot. Counting it would boot the cluster on battery |

An emergency that every controller forgets is now declared again by [its renewal](../../emergency-lease.md).

Fault seed 120020022 of an earlier build showed a delayed reset. The leader is paused with a `ForceOff` in flight, a successor boots that server again, and the command arrives
at the instant at which the first one resumes, 14 s later. Later changes altered that execution, which shows no fix.
