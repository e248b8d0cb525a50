# After a gateway restart, a failover closed the only client at its first write

- **Found by:** a model tester.
- **Symptom:** A client reconnected while the entry of its ended gateway was still listed. If the manager moved before
  the first write of the new connection, that write closed it.
- **Cause:** The [protection of resends](resend-on-older-connection.md) counted every failover as a write of the older
  connection, because only the memory of a manager ordered writes and handshakes.
- **Fix:** A handshake returns the last version, and the first write is accepted if no client write has a higher one. The
  `VolumeState` stores the version of the last write with its existing commits, and a recovery raises it to those of the
  log records above the decided version. An abandoned stream or a missing field counts as a write. Removing the entries on
  `SIGTERM` was rejected: it does not cover a crash.
- **Cost:** One field in the state and in two messages, and no additional commit. The copies of a clone or a revert
  count as writes if they follow the last commit before the failover.
- **Open:** A manager of `d4f34c0` supplies neither version, so the symptom remains for its handshakes with an upgraded
  gateway. Accepting those would permit the stale read. The changelog therefore upgrades the gateways last. The tests
  run no binary of `d4f34c0`, so none shows this.
- **Test:** `ClusterConnectionTest.FirstWriteAfterFailoversSucceedsBesideAStaleEntry`.
  `NewerConnectionTest.ReclaimedWriteOfAnOlderConnectionFencesItAfterFailovers` checks that the protection remains.
