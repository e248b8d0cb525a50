# `volume delete` destroyed a volume in use

- **Found by:** a model, which [documented it as a limit](../connection-order.md).
- **Symptom:** Of two gateways with one name, the second removed the entries of the first while that could not reach
  etcd.
- **Cause:** A gateway could keep its entries only through etcd.
- **Fix:** It sends a `RetainConnectionRequest` to the manager of each open volume, which stores the entry for it. A
  gateway that reaches neither etcd nor the current manager serves no request and cannot be told from a crashed one, so
  its entries are still removed.
- **Second case:** A paused gateway sends nothing, like a crashed one, so a start under its name removed its entries. Cloned hosts
  share even the default name.
- **Second fix:** The start keeps the newest entry of each replaced instance as an *orphan*. `volume delete` then needs `--force`,
  which fences the name, until that gateway returns, a later connection writes, or the volume is fenced. There is no orphan if the new
  gateway holds the earlier one's socket: the same listen address, network namespace and kernel boot ID prove that the process has ended.
  An ordinary restart therefore still permits the deletion after 12 s.
- **Cost of that:** After a reboot or a replacement of a gateway's host, the volume of a client that never returned needs `--force`.
- **Cost:** One request and one etcd read for each open volume every 4 s, while a gateway cannot reach etcd.
- **Test:** `ClusterConnectionTest.GatewayWithoutTheStoreStaysListedBesideOneWithTheSameName`, `OrphanedConnectionTest` and
  `tests/nbd/test_gateway_names.py`.
