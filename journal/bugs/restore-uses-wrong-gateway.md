# A restore wrote through the wrong gateway

**Finder.** A model tester.

**Symptom.** With a hypervisor's gateway on `127.0.0.1`, every URI named that address. Backups failed, and a restore
overwrote the volume of another cluster on the command's host, with exit code 0.

**Cause.** `MakeNbdUri` took the first gateway by name, and the restore trusted the URI. `replay` did the same.

**Fix.** URIs prefer a gateway that is not on loopback. The restore now uses one libnbd connection in place of `qemu-img
convert`, and writes only after the controller lists a new connection for the volume's ID (`FindNewConnection`).
`replay` checks each gateway in the same way; that use has no test of its own. A backup needs no check, because its
snapshot's name is unique.

**Rejected or failed.** Refusing `nbd:` together with `--tls-certificates` would break sites that have only local
gateways. Fencing the new volume for a random token would change its export name.

**Cost.** Two API calls. On a site with both kinds of gateway, printed URIs can change.

**Test.** `tests/nbd/test_backup_faults.py`: `test_restore_does_not_write_through_the_address_of_another_server`;
`ApiTest.UriAvoidsAGatewayOnLoopback`.
