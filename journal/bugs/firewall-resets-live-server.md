# A rejecting firewall caused the reset of a live server

**Finder.** A model's reading of the documented limits.

**Symptom.** A silent node with a standard BMC got `ForceRestart` behind an nftables rule `reject`.

**Cause.** Linux reports ICMP "port unreachable" as `ECONNREFUSED`, which counted as proof that the process is gone.

**Fix.** `ConnectTcp` reads the socket's error queue, and reports such a rejection as an unreachable host. A rule that
answers with a TCP reset [remains a limit](open/power-limits.md).

**Cost.** Two system calls for each connection.

**Test.** `test_paused_node_behind_a_firewall_is_not_reset`.

**Second instance** (`dual-stack-name-resets-live-node`, found by a model tester). For a name with two addresses,
`ConnectTcp` returned the error of the last, which the node had not bound. It now reports a refusal only if every address
that the local host supports has refused. So a crashed node is not reset while one of its addresses is unreachable. The
test is `test_refusal_by_an_unbound_address_causes_no_reset`.
