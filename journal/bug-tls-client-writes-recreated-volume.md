# The client of a deleted volume overwrote the next volume of that name

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** With TLS, `volume delete --force` closed the connection of QEMU. QEMU reconnected to a new volume of
the same name and grant, read its data, and replaced its acknowledged writes.

**Cause.** The gateway took a missing record for a revocation. Any other disconnection, such as a restart of the
gateway, would have had the same effect, because the old export name opened the new volume.

**Fix.** A forced deletion fences the name, unless its commit proves that no connection is listed. The gateway also keeps
the connection, whose requests fail with `EIO`. The export name of a snapshot has no token, so a reader that
reconnects can still open a later snapshot of the same volume name and snapshot name.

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
a gateway admitted without etcd is missed. Another model tester showed both on real processes; `ClientThatConnectedWithoutTheStoreIsFenced` is expected
to fail. The exemption stays: both need a client on a volume without valid data and a further fault, while without it every repeated restore
after a forced deletion changes the released URI.

**Changed fault test.** `TenantVolumes` opened each volume by its bare name, so about 1% of the seeds timed out on a fenced
one. It now uses the current export name, as a client must. Its checks and timeouts are unchanged.

**Open.** A client that has not reconnected after the restart of its gateway is not listed, so a deletion does not fence the
name. `test_client_of_a_restarted_gateway_cannot_open_a_recreated_volume` is expected to fail.

**Failed attempt.** Every deletion fenced the name. That test then passed, and three others failed, among them
`test_volume_lifecycle`: a program that deletes a volume, creates it and opens it by name, as the released documents
allow, was refused. The change was undone.

**Rejected.** Fencing only after a connection that ended with its gateway has the same effect on a program whose client exited
during that outage. The gateway receives the same handshake from that program and from the stale client, so it cannot serve one and
refuse the other. Only the operator knows, and says so with `volume fence`.
