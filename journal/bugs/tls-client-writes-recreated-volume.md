# The client of a deleted volume overwrote the next volume of that name

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** With TLS, `volume delete --force` closed the connection of QEMU. QEMU reconnected to a new volume of
the same name and grant, read its data, and replaced its acknowledged writes.

**Cause.** The gateway took a missing record for a revocation. Any other disconnection, such as a restart of the
gateway, would have had the same effect, because the old export name opened the new volume.

**Fix.** A forced deletion fences the name, unless its commit proves that no connection is listed. The gateway also keeps
the connection, whose requests fail with `EIO`.

**Cost.** A forced deletion waits up to 2 s for closing connections. The next volume
of a fenced name has a token in its URI.

**Test.** `test_forced_deletion_fences_the_name_only_for_a_connected_client` and
`test_client_of_a_deleted_volume_keeps_its_connection_and_gets_eio`.

**Second find.** A model tester found at `679e0ca` that a forced deletion directly after the restart of a gateway waited until its client
was unlisted, and then fenced nothing. It no longer waits for that (`ForcedDeletionFencesTheListedClientOfARestartedGateway`).

**Regression.** The script `stale_restore_deletes_new_volume` deletes an incomplete restore with `--force`, repeats the restore and opens
the volume by name, which the fence refused. Exempting every incomplete restore was wrong: a model tester attached QEMU to one, which then
overwrote the next restore. Only the volume's first connection is now exempt, if it is the only one and has written, as that of the restore,
which never reconnects (`IncompleteRestoreTest`). A client that connects and writes before the restore connects is mistaken for it, and one that
a gateway admitted without etcd is missed. Another model tester showed both on real processes. The second fix, below, replaced that exemption.

**Changed fault test.** `TenantVolumes` opened each volume by its bare name, so about 1% of the seeds timed out on a fenced
one. It now uses the current export name, as a client must. Its checks and timeouts are unchanged.

**Failed attempt.** Every deletion fenced the name. That test then passed, and three others failed, among them
`test_volume_lifecycle`: a program that deletes a volume, creates it and opens it by name, as the released documents
allow, was refused. The change was undone.

**Rejected.** Fencing only after a connection that ended with its gateway has the same effect on a program whose client exited
during that outage. The gateway receives the same handshake from that program and from the stale client, so it cannot serve one and
refuse the other. Only the operator knows, and says so with `volume fence`.

## Second fix: every connection that its client did not close leaves a trace

**Remaining cases.** The client of a restarted gateway was unlisted after 12 s. The exemption of a restore could mistake
another client for the restore. A snapshot's reader could reconnect to a later snapshot of the same name.

| Option | Result |
| --- | --- |
| Print a token in every volume URI | Rejected: the documented output of `volume create` and `status` is the bare URI, and a bare client stays unprotected. |
| Refuse the deletion after every gateway restart | Rejected: the manual promises that it succeeds after 12 s. It is used only if the gateway [may still run](delete-ignores-gateway-without-etcd.md). |
| Refuse the bare name during a restore | Rejected: the manual allows such a client, and the end of a restore would have to wait for the manager. |
| Fence the name after an interrupted connection, and offer a URI with a token | Chosen |

**Fix.**

- `ConnectionListRecord::interrupted_number` keeps the highest connection that ended without its client closing it. A deletion
  fences the name unless a later connection has written. That takes back the rejection above: the program whose client exited
  during a gateway outage must use the printed URI of the next volume, as the manual already asked.
- A volume also accepts its *identity token*, which is made of its ID and nonce. `backup restore` connects with it.
- A gateway stores `was_opened_by_name` before it admits the first client without that token, also while it lacks etcd. A volume
  without that flag needs no fence. This replaces the exemption of restores, and is exact.
- A snapshot's printed URI has a token. Its bare name still opens the current snapshot.

**Limits.** They concern only bare names, and `docs/reference/nbd.md` states them: a close by a proxy looks like one by the client, a
later writer can be another client, and a restore of the metadata forgets the connections.

**Test.** `tests/nbd/test_recreated_volumes.py`, `IncompleteRestoreTest`, and the `ClusterConnectionTest` cases for deletions and
identity tokens. `ClientThatConnectedWithoutTheStoreIsFenced` became `ClientThatConnectsWithoutTheStoreWaitsUntilItIsListed`, because
that client is no longer admitted.

**Changed fault test.** `TenantVolumes` ends its gateway with the connection still listed, which now fences the name. It
therefore always uses the current export name.
