# `volume delete` destroyed a volume in use

- **Found by:** a model, which [documented it as a limit](connection-order.md).
- **Symptom:** Of two gateways with one name, the second removed the entries of the first while that could not reach
  etcd.
- **Cause:** A gateway could keep its entries only through etcd.
- **Fix:** It sends a `RetainConnectionRequest` to the manager of each open volume, which stores the entry for it. A
  gateway that reaches neither etcd nor the current manager serves no request and cannot be told from a crashed one, so
  its entries are still removed.
- **Open, and without a fix:** A paused gateway sends nothing, like a crashed one. A start under its name must remove the
  entries of a crashed one, also on a replaced host, which is the purpose of `--name`. So the same start removes those of
  a paused one. The default name, host name and listen address, cannot be shared on one host.
  `tests/nbd/test_gateway_names.py` is expected to fail.
- **Cost:** One request and one etcd read for each open volume every 4 s, while a gateway cannot reach etcd.
- **Test:** `ClusterConnectionTest.GatewayWithoutTheStoreStaysListedBesideOneWithTheSameName`.
