# By default, a delayed write replaced later ones

- **Found by:** a model, which [documented it as a limit](../connection-order.md); a model tester reproduced it.
- **Symptom:** A client abandoned the first write of a connection and continued on an older one. The delayed write then
  took the volume over.
- **Cause:** The protection was a switch, off by default, because it also closed migration targets and a sole client
  after a failover.
- **Fix:** A gateway takes from the list of connections the lowest number that may belong to the same client, and sends
  it with the attachment. The manager applies the protection only if that connection or a later one has attached.
  Different common names prove different clients. A connection that finds a higher number listed takes a new number,
  because the other one has not seen it. Exempting a connection that has read first was rejected: a proxy can delay the
  read and the write together.
- **Cost:** A migration without TLS, or with one common name, needs `reconnect-delay`. A client that reconnects while
  its old writing connection is still listed is closed once more if [a delayed write](open/reconnected-client-closed.md)
  precedes its first write; [a failover alone](sole-client-closed-after-failover.md) no longer does that. Gateways of
  `d4f34c0` are unprotected until they are upgraded.
- **Test:** `NewerConnectionTest` with the default setting, three `ClusterConnectionTest`s, and
  `test_delayed_first_write_does_not_replace_a_write_on_an_older_connection`. Two tests in `test_takeover.py` required
  the unsafe takeover and were changed: the migration target is now `qemu-io` with `reconnect-delay`, and the other
  test's second writer connects after the last write of the first.
