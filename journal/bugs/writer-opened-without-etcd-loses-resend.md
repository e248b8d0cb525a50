# A delayed first write replaced the resend of a connection that was opened without etcd

- **Found by:** the simulation, seed 104004468 at `679e0ca`.
- **Symptom:** A client abandoned the first write of a new connection, and [resent it on an older one](resend-on-older-connection.md).
  The abandoned write then replaced the acknowledged resend.
- **Cause:** A gateway that cannot reach etcd completes a handshake if it has another entry. A handshake on another gateway
  [ignored that entry](idle-connection-breaks-migration.md), because its number was below the writer's, and so found no sibling.
- **Fix:** An entry without a certificate counts as a sibling on every other gateway, whatever its number. Only such an entry
  permits a handshake without etcd, so that idle connections with a certificate still disturb no migration.
- **Cost:** A gateway with `--plaintext-nbd` opens no connection without etcd to a volume that only its TLS clients use. A migration
  target may have to reconnect while another gateway has a connection without a certificate.
- **Test:** `ClusterConnectionTest.ConnectionOpenedWithoutTheStoreIsASibling` and `EntryWithACertificateRepresentsNoUnlistedConnection`.
  The seed passes at `679e0ca` with this change alone.
