# A clone stalled while etcd was down

- **Found by:** a model tester.
- **Symptom:** After one timeout of the origin, reads of the clone hung until etcd returned.
- **Cause:** Any error discarded the route to the origin's manager.
- **Fix:** The last route stays in use, and is refreshed in the background.
- **Cost:** None.
- **Test:** `SnapshotFaultTest.CloneKeepsTheRouteToItsOriginWithoutTheMetadataStore`.
