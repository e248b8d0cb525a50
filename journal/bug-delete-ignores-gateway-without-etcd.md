# `volume delete` destroyed a volume in use

- **Found by:** a model, which [documented it as a limit](connection-order.md).
- **Symptom:** Of two gateways with one name, the second removed the entries of the first while that could not reach
  etcd.
- **Cause:** A gateway could keep its entries only through etcd.
- **Fix:** It sends a `RetainConnectionRequest` to the manager of each open volume, which stores the entry for it. A
  gateway that reaches neither etcd nor the current manager serves no request and cannot be told from a crashed one, so
  its entries are still removed.
- **Cost:** One request and one etcd read for each open volume every 4 s, while a gateway cannot reach etcd.
- **Test:** `ClusterConnectionTest.GatewayWithoutTheStoreStaysListedBesideOneWithTheSameName`.
