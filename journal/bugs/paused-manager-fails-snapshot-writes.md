# A pause of the manager failed the writes to a volume with a snapshot

**Finder.** A model tester, on real processes of `731211e`.

**Symptom.** After all nodes had been paused for longer than the request timeout, queued writes failed with `ENOSPC` in nearly empty logs.

**Cause.** A write had waited for a preservation before the pause. Only an [observed outage](outage-fails-snapshot-writes.md) restarted that
wait, and a paused manager observes nothing.

**Fix.** A timer of the backpressure loop that fires 10 s late counts as an outage.

**Cost.** With full logs, such a pause postpones the refusals by a minute.

**Test.** `PreserverTest.PauseOfTheManagerRefusesNoWriteThatAwaitedAPreservation`.
