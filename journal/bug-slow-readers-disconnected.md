# Readers above the minimum rate are disconnected as stalled

**Finder.** A model tester, on real processes of `fdb0c9f`.

**Symptom.** With `gateway.buffer_size=64M`, four loopback clients request 32 MiB each and receive 128 KiB/s, ten times
the documented minimum. The gateway disconnects one as stalled; at 1 MiB/s, none. This is no regression: `9bf788d`
disconnects one too, and `d4f34c0` three. The fix of `progressing-readers-disconnected` is incomplete.

**Cause.** From the code: `GetProgressSize` counts the bytes that `sendmsg` has accepted. The send buffer grows to 4 MiB,
and Linux reports the socket as writable only when a third of it is free. The effective minimum is about 1.3 MiB in 5 s.

**Fix.** Open; none was tried. Suggested: subtract `SIOCOUTQ` from the sent size, or set `TCP_NOTSENT_LOWAT`.

**Test.** `test_readers_above_the_minimum_rate_stay_connected` is expected to fail.
