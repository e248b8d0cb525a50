# A local socket error counted as a lost node process

- **Found by:** A model tester, by reading. It was not shown on real processes.
- **Symptom:** With a standard BMC, a controller without descriptors or a network could reset a live server.
- **Cause:** `ClassifySocketError` took every error except three for a refused connection.
- **Fix:** Errors of the local host, such as `EMFILE`, `ENETDOWN` and `EACCES`, count as timeouts.
- **Attempts and limits:** A failed name resolution, a TLS error and a rejecting firewall still count as a refusal.
- **Cost:** Commands retry after such an error.
- **Test:** `SocketErrorTest.LocalErrorIsNoEvidenceThatThePeerHasExited`, which failed without the fix.
