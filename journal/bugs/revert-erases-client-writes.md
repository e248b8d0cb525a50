# A revert erased the writes of a new client

- **Found by:** a model tester.
- **Symptom:** A client that connected within milliseconds of `snapshot revert`, or after a crash of its leader, had
  writes acknowledged and then read the snapshot's data.
- **Cause:** Only the manager made clients wait, and it learned of the intent some time after the commit.
- **Fix:** The commit that lists a connection compares the `VolumeRecord`. If the manager numbered the connection at an
  older revision, the gateway opens it again, and the manager first applies the intent. Delaying the handshake until the
  end of the revert was rejected, because that exceeds its timeout.
- **Cost:** One more etcd read for each change of the list. A gateway of `d4f34c0` keeps the bug until it is upgraded.
- **Test:** `SnapshotFaultTest.ClientWaitsForARevertThatItsManagerHasNotHeardOf` and
  `RevertAtAnyTimeOfAHandshakeKeepsTheConnectionAndItsWrite`.
