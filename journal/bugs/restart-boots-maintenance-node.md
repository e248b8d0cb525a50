# `node restart` booted a server in maintenance

**Finder.** A model, after the fix of [the rolling restart](rolling-restart-boots-maintenance-node.md).

**Symptom.** An explicit `node restart` powered on a server that was stopped for maintenance.

**Cause.** `CheckBootAllowed` exempted restarts.

**Fix.** It refuses every boot of such a server, at the request and directly before the reset.

**Cost.** Run `node end-maintenance` first.

**Test.** `test_restart_does_not_boot_a_server_in_maintenance`.
