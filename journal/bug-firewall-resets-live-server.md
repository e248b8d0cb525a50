# A rejecting firewall caused the reset of a live server

**Finder.** A model's reading of the documented limits.

**Symptom.** A silent node with a standard BMC got `ForceRestart` behind an nftables rule `reject`.

**Cause.** Linux reports ICMP "port unreachable" as `ECONNREFUSED`, which counted as proof that the process is gone.

**Fix.** `ConnectTcp` reads the socket's error queue, and reports such a rejection as an unreachable host. A rule that
answers with a TCP reset [remains a limit](bug-power-limits.md).

**Cost.** Two system calls for each connection.

**Test.** `test_paused_node_behind_a_firewall_is_not_reset`.
