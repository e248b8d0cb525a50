# `node restart` boots a server in maintenance

- **Found by:** A model. It remains after the fix of [the rolling restart](bug-rolling-restart-boots-maintenance-node.md).
- **Symptom:** An explicit `node restart` powers on a server that is stopped for maintenance, and the maintenance continues.
  [Operations](../docs/operations.md#maintenance) says that the controller neither boots nor resets such a server.
- **Cause:** `NodeService::RestartNode` checks `IsStoppedForMaintenance` only for a graceful restart.
- **Status:** Open; no fix attempted.
- **Test:** `test_restart_does_not_boot_a_server_in_maintenance` is expected to fail.
