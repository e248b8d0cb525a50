# A node applied a directive of a deposed leader

**Found** by a model's design review. A heartbeat response was applied although a successor had announced itself during
the call.

**Cause.** The node compared the response only with earlier responses.

**Fix.** It ignores a response of a lower term than one that it learned during the call. There is no cost.

**Test.** `DirectiveThatArrivesAfterTheAnnouncementOfASuccessorIsIgnored` fails without the fix.
