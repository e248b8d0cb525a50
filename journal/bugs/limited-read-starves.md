# A read under a low bandwidth limit was overtaken without a bound

**Finder.** A model tester, on real processes of `679e0ca`.

**Symptom.** At 128 KiB/s, beside writes and snapshot reads of 1 MiB, one of four reads had no reply after 220 s.

**Cause.** `ReadPath::AwaitLimiter` refused a read that had queued for 17 s when it got its permit. A release occurred every 24 s and emptied
the queue, and a new read took the permit during the retry delay of the old ones.

**Fix.** The read is refused at a random timeout of 8.5 to 17 s, independent of the releases. `SnapshotReader` shares `AcquireWithTimeout`.

**Limits.** `ServeMiss` still refuses at a release. It could starve a read only if a disk released none of its miss slots within 17 s
of each resend, which no run has shown. A timeout there would also resend every queued read that waits for a boot.

**Cost.** A read can still be overtaken while it is being resent.

**Test.** `SnapshotLoadTest.NoReadOfALimitedVolumeStarvesBesideWritesAndSnapshotReads` failed before the fix.
