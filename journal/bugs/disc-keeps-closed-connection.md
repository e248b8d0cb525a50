# A closed connection stayed listed behind a waiting read

**Finder.** A model tester.

**Symptom.** 75 s after a client had sent `READ` and `DISC` and exited, `volume delete` was refused.

**Cause.** After `DISC`, the gateway awaited all requests and no longer observed the socket.

**Fix.** Once the socket reports that the client receives nothing, reads and block status requests are cancelled. Writes
still run.

**Cost.** TCP shows a close like a half-close until a keepalive probe is refused, which takes about 70 s with a Linux
client.

**Test.** `NbdServerTest.ResetAfterDisconnectCancelsWaitingReadsButNoWrite`.
