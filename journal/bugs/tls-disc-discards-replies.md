# With TLS, the replies before DISC were lost

**Finder.** A model tester, on real processes.

**Symptom.** Reads that libnbd had sent before `DISC` failed with `ENOTCONN` in 112 of 300 connections.

**Cause.** The client's `close_notify` was unread when the gateway closed the socket, so Linux reset the connection and
dropped its send buffer.

**Fix.** After `DISC` the gateway releases the volume, ends its output and discards input until its end. The HTTP
server's rejections share that code.

**Cost.** A client that does not close holds its connection slot for 5 s more.

**Test.** `test_replies_before_disc_survive_the_close_notify_of_the_client`.
