# An idle connection of the target host failed a live migration

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** The first write of a migration target failed with `EIO` although the hosts had different certificates. The
target host also had an idle connection, older than that of the source.

**Cause.** The gateway sent only the lowest number of a connection of the same client. The manager took every writer
above that number for such a connection.

**Fix.** The handshake returns the stored number of the writer, and the gateway ignores connections below it, which can
never write again. Comparing the certificate of the current writer was rejected: the client could have resent a write on its
older connection before that writer took over. For that reason the target is still closed if the first write of
the source follows the handshake of the target.

**Cost.** One more field in `OpenVolumeResponse`.

**Test.** `test_migration_target_writes_despite_an_idle_connection_of_its_host`.
