# A deposed leader captured all commands

- **Found by:** A model tester, on real processes.
- **Symptom:** A leader without etcd kept answering as the leader. Sheds failed, `status` was false, and its successor
  undid an emergency.
- **Cause:** Only a conflict in etcd ended a term, and the client took the first endpoint that claimed to lead.
- **Fix:** A leader with an unconfirmed term asks the nodes for their term, continuously and before each API request,
  and steps down if one is later. `/v1/health` reports the term, and the client prefers the highest.
- **Attempts and limits:** A leader that reaches neither etcd nor a node of its successor still answers a client that
  reaches no other controller.
- **Cost:** While etcd is down, each API request takes 1 s longer, and each node gets about one more RPC a second.
- **Test:** `StepDownTest.LeaderWithoutTheStoreStepsDownOnceANodeKnowsItsSuccessor`, which failed without the fix.
