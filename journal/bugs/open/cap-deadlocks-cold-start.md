# A hard cap during a cold start can keep every volume from serving

**Finder.** A model tester, on real processes. It is a regression of the fix of row B3.

**Symptom.** With `always-on` and no rack labels, a cap of 5 of 9 servers arrived during the boots. No volume served
until the cap ended. A restore with a cap in its backup did the same. It did not show with `adaptive` or with three
racks.

**Cause.** The cold start waits for nodes that the cap keeps off. An exchange drains a running node, which needs
managers, and none is assigned before the wait ends.

**Fix.** Each missing node gets room in the cap, first those without log streams. A node without streams that has
confirmed the history gives up its slot, even if epochs of its earlier boot name it, or it holds the last home of a
`latency` volume. No such exchange starts while a missing node boots, because that boot may end the wait. The wait itself
is unchanged.

**Rejected or failed.** Letting a majority serve under a cap was rejected, because that restores the stale reads of row
B3. Exchanging during the boots powered off nodes just before the wait ended.

**The last witness.** The wait ends with one node missing. When that was a logger, the last homes of `latency` volumes kept their
slots, and its recovery waited for the end of the cap (`WitnessExchangeTest` case 17, after a change of the placement). The last node
without streams now boots after the loggers, if they leave a slot.

**Cost.** A shutdown and a boot for each round of exchanges.

**Open.** If servers with streams occupy every slot, no node can boot without exceeding the cap or powering off a live log
record, which only a manager can move. `status` names the cap; raising it ends the wait.
`CappedColdStartTest.RestoreServesUnderACapBelowTheLoggerCount` is expected to fail.

**Test.** `WitnessExchangeTest` and `test_capped_cold_start.py`. The earlier form of its first test timed out during the
backoff of a failed reset, and left the missing servers powered, so it needed no exchange. It now has a reset delay of 1 s, and runs
with and without a power cut, within the same 40 s. A second model specified that replacement.
