# Under a shed, a write to an unfinished clone gets no reply

**Finder.** A model tester, on real processes, at `237896e` and `fb6a8f3`.

**Symptom.** With logs of 16 MiB, four unfinished clones and a shed, a write had no reply after 720 s of model time, and
no exchange started.

**Cause.** A write first waits for the copy of its units, which needs log space. The timeout applied only afterwards, in the
`WritePath`. In the stalled runs every powered server held records that no other log could take, so none could be exchanged.

**Fix.** The wait for the copy ends with `ENOSPC` after `manager.request_timeout_seconds`, while log space is lacking. The refusal also
holds for resends. A write that is old on arrival, as after an outage, is refused only once a copy has been awaited for a minute.

**Cost.** Under a hard cap the logs can stay full until it ends.

**Test.** `src/manager/snapshot/clone_copier_test.cc`: `WriteFailsWithinItsTimeoutWhileTheCopyStalls`.
