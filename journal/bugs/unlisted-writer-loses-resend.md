# A delayed first write replaced later ones after the connection list had been full

- **Found by:** a model tester.
- **Symptom:** A gateway omitted its writing connection while the volume had 256 connections. After those had closed, a
  [resend on that connection](resend-on-older-connection.md) was unprotected, and a read returned replaced data.
- **Cause:** A handshake inferred omitted entries from the current size of the list, not from its size at the omission.
- **Fix:** The oldest listed entry of a gateway stores `min_omitted_number`, and then counts as a sibling of every client.
  So does the single entry that a manager retains for a gateway without etcd.
- **Cost:** One optional field. A migration target may have to reconnect while such an entry exists, whatever its certificate.
  `volume show` still lacks the omitted connections until the next change on their gateway. A gateway of `d4f34c0` drops
  the field, so the fix needs all gateways upgraded.
- **Test:** `ClusterConnectionTest.OmittedWriterIsASiblingAfterTheListHasShrunk`. The retained entry has no test of its own.
