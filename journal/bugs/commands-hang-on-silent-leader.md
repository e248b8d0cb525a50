# Commands waited an hour for a silent leader

- **Found by:** A model tester, on real processes.
- **Symptom:** `power shed` and `power emergency` did not return after a SIGSTOP of the leader.
- **Cause:** The client probed the leader only before a request.
- **Fix:** `ApiClient::MonitorLeader` ends a call once another controller leads, or after 30 s of silence. Only
  idempotent requests are repeated; `node restart` and `accept-loss` no longer count as such.
- **Cost:** One health request a second during a call. Those two commands exit with 1 after a change of the leader.
- **Test:** `tests/faults/test_silent_leader.py`, which failed with `d4f34c0`.
