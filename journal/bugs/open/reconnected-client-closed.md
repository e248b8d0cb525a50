# Open: a delayed write of a closed connection closes its successor

- **Found by:** a model tester.
- **Symptom:** A client left a write in the socket of a paused gateway, closed it and reconnected to another gateway. The
  first gateway then executed the write, and the first write of the new connection closed that connection.
- **Cause:** The manager receives the same requests as for a [resend on an older connection](../resend-on-older-connection.md),
  where accepting the first write replaces acknowledged data.
- **Rejected designs:** The gateway could exempt a write that an end of file follows. TCP does not distinguish a closed
  socket from a half-closed one, whose client still receives the acknowledgement, so the stale read would return. Dropping
  such a write breaks half-closing clients, and a proxy or the network can delay the end of file in either design.
  Comparing ranges does not help, because a resend overlaps its original.
- **Cost:** Availability, which `d4f34c0` had by default: the client must reconnect once more, and one that does not gets
  an I/O error. No acknowledged write is lost.
- **Test:** `test_first_write_succeeds_after_a_delayed_write_of_the_closed_connection`, a strict expected failure.
