# The client of a deleted volume overwrote the next volume of that name

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** With TLS, `volume delete --force` closed the connection of QEMU. QEMU reconnected to a new volume of
the same name and grant, read its data, and replaced its acknowledged writes.

**Cause.** The gateway took a missing record for a revocation. Any other disconnection, such as a restart of the
gateway, would have had the same effect, because the old export name opened the new volume.

**Fix.** A forced deletion fences the name, unless its commit proves that no connection is listed. The gateway also keeps
the connection, whose requests fail with `EIO`. The export name of a snapshot has no token, so a reader that
reconnects can still open a later snapshot of the same volume name and snapshot name.

**Cost.** A forced deletion waits up to 2 s for closing connections, or 14 s after the restart of a gateway. The next volume
of a fenced name has a token in its URI.

**Test.** `test_forced_deletion_fences_the_name_only_for_a_connected_client` and
`test_client_of_a_deleted_volume_keeps_its_connection_and_gets_eio`.

**Changed fault test.** `TenantVolumes` opened each volume by its bare name, so about 1% of the seeds timed out on a fenced
one. It now uses the current export name, as a client must. Its checks and timeouts are unchanged.

**Open.** By a model tester's reading, a client that has not reconnected after the restart of its gateway is not listed, so a
deletion does not fence the name. Fencing every deleted name would close that, but changes the URI of every recreated volume.
