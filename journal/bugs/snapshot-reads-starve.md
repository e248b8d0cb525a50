# Old reads of a limited snapshot were overtaken without a bound

**Finder.** A model tester, on real processes of `9e2bd77`.

**Symptom.** With a limit of 256 KiB/s and 20 reads of 1 MiB outstanding, four had no reply after 184 s.

**Cause.** The fix of `cancelled-snapshot-reads-block` refused a read that had queued for 2 s when it got its permit. One
release thus emptied the queue, and the next new read took the permit during the backoff of the old ones.

**Fix.** A read is refused when its queue time ends, which is independent of the releases. It is resent within 1 s, and is
in the queue for most of the time. A random part of the queue time prevents a lasting alignment with the releases.

**Cost.** A read can still be overtaken while it is being resent.

**Test.** `SnapshotLoadTest.NoReadOfALimitedSnapshotStarves`.
