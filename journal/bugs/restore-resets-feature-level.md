# A restore without a backup reset the feature level

**Found** by a model's review. An older release could then join a cluster that had snapshots.

**Cause.** A node journaled the level only at its boot, before the leader raised it.

**Fix.** The leader [sends a new level to two journals](restore-undoes-revocation.md) before it uses it, if two
nodes answer. Each node also journals it every 5 minutes.

**Cost.** One more read for each node every 5 minutes.

**Test.** `test_restore_keeps_maintenance_settings_and_feature_level` fails at d4f34c0.
