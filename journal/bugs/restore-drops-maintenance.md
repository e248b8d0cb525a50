# A restore ended a maintenance and dropped `config set`

**Found** by a model tester. The controller then powered on the server that was being serviced.

**Cause.** Only the leader writes these records. No node journaled the settings, and a node read its own record only
every 5 minutes.

**Fix.** Both commands [send their record to two journals](restore-undoes-revocation.md). Each node also journals
the settings every 5 minutes. The commands must work in an outage, so they succeed without two running nodes, and the
leader logs that.

**Cost.** One round of journal writes for each command, and about 10 s if the nodes do not answer.

**Test.** `test_restore_keeps_maintenance_settings_and_feature_level` fails at d4f34c0.
