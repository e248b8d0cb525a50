# Readers above the minimum rate are disconnected as stalled

**Finder.** A model tester, on real processes of `fdb0c9f`.

**Symptom.** With `gateway.buffer_size=64M`, four loopback clients request 32 MiB each and receive 128 KiB/s, ten times
the documented minimum. The gateway disconnects one as stalled; at 1 MiB/s, none. This is no regression: `9bf788d`
disconnects one too, and `d4f34c0` three. The fix of `progressing-readers-disconnected` is incomplete.

**Cause.** From the code: `GetProgressSize` counts the bytes that `sendmsg` has accepted. The send buffer grows to 4 MiB,
and Linux reports the socket as writable only when a third of it is free. The effective minimum is about 1.3 MiB in 5 s.

**Fix.** Progress is now the size that the client's host has acknowledged: the sent size minus `SIOCOUTQ`.

**Cost.** Two `ioctl` calls every 5 s for a connection with a pending transfer.

**Test.** `test_readers_above_the_minimum_rate_stay_connected`.
