# A clone noticed the failover of its origin only after 20 s

- **Found by:** a model tester.
- **Symptom:** With the origin's manager paused, a read of an uncopied range took 21 s.
- **Cause:** The route was reread only after a call had timed out.
- **Fix:** An overdue call rereads it every 500 ms, and is resent when the epoch changes.
- **Cost:** Up to four etcd reads a second for a clone with an overdue call.
- **Test:** `CloneCopierTest.CallToAPausedOriginFollowsItsFailover`.
