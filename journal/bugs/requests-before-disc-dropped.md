# Requests before DISC were dropped after a close

**Finder.** A model tester.

**Symptom.** Of 4,000 trims before `DISC` and `close()`, 1,660 were not executed.

**Cause.** The first failed reply closed the stream, with its unread input.

**Fix.** A send error stops only sending. Reads return the input that has arrived, and then that error. The transmission
ignores failed replies.

**Cost.** None.

**Test.** `InputSurvivesSendError` of `TcpStreamTest` and `TlsStreamTest`;
`NbdServerTest.DisconnectExecutesUnreadWritesAfterAReset`.
