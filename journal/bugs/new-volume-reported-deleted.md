# A gateway reported a new volume as deleted

**Finder.** A model tester, on real processes.

**Symptom.** Clients that retried their handshake during `volume create` were refused with "was deleted" for up to 6 s
after it, in 7 of 12 creations.

**Cause.** The name is committed before the first `EpochRecord`. `LoadRoute` took the missing record for a deletion, and
overlapping handshakes kept that session alive.

**Fix.** A missing record means a deletion only if the channel had a route before the read started.

**Cost.** None.

**Test.** `ManagerChannelTest.VolumeWithoutAFirstManagerIsNotDeleted`.
