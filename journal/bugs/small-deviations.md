# Small deviations from the documents

- **Found by:** Model testers, on real processes.
- **Status:** Every row is fixed. The bandwidth test compared real seconds with a limit in model time, at time scale 20. It now
  runs at time scale 1, with the same bound.
- **Fixes:** `FLUSH` asks the manager, which costs a round trip and waits during a failover. The API formats the HTTP server's
  rejections. A route declares that it reads a body; any other rejects a body with a field. The requests of a snapshot export
  name their snapshot, and pass the volume's limiter, which also slows its backups. While a revert lacks space, an expired write
  is refused, and `FLUSH` is answered.

| Symptom | Cause | Test |
| --- | --- | --- |
| `FLUSH` succeeds on a deleted volume | The gateway replies without asking the manager | `test_flush_fails_on_a_deleted_volume` |
| `FLUSH` succeeds on a fenced connection | The same | `test_flush_fails_on_a_fenced_connection` |
| A connection still reads a deleted snapshot if another one has the same version | `SnapshotReader::CheckSnapshot` checks only the version | `test_deleted_snapshot_is_unreadable_despite_another_of_the_same_version` |
| `volume set-limit` ignores snapshot exports | Snapshot reads bypass `VolumeLimiter` | `test_bandwidth_limit_applies_to_snapshot_exports` |
| A revert without snapshot space is accepted; a new client's write then waits beyond the `ENOSPC` timeout | The revert waits for space, and new clients wait for the revert | `test_write_gets_a_reply_during_a_revert_without_snapshot_space` |
| Status 413 has a `text/plain` body | The HTTP server's `RejectRequest` replies before the API's handler runs | `test_status_413_has_a_json_body` |
| A fence with `{"dry_run": true}` returns 200 | Routes without a body do not check for unknown fields | `test_route_without_a_body_rejects_an_unknown_field` |

These have no test, and were not rechecked:

- Writes were acknowledged for under 50 ms after a forced deletion had returned (19 of 30 attempts).
- With TLS, a command was refused just after `credentials rotate administrator.token`, and worked 2 s later (seen once).
- `snapshot list` showed `LOST no` for a snapshot with a unit that another bug had destroyed.
- With `manager.fence_newer_connections=true`, a sole idle client was disconnected at its first write after a failover.
  That was documented for the setting, but not for rolling restarts.
