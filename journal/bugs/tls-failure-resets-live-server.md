# A failed TLS handshake got a live server reset

- **Found by:** A model tester, on real processes. Another found the local socket errors by reading.
- **Symptom:** With a standard BMC, a running node whose clock preceded its certificates got `ForceRestart`.
- **Cause:** Every failed call except a timeout counted as evidence of a lost process.
- **Fix:** Resets and shutdowns require `IsConnectionRefused`, which a node that changes its address already used.
  Errors of the local host, such as `EMFILE` and `ENETDOWN`, count as timeouts.
- **Attempts and limits:** A firewall that rejects packets still looks like a host without a node process.
- **Cost:** A connection that is reset during the probe postpones the reset of a crashed server.
- **Test:** `FaultyBmcTest.NodeWhoseTlsHandshakesFailIsNotReset` and
  `SocketErrorTest.LocalErrorIsNoEvidenceThatThePeerHasExited`, which failed without the fix.
