# A failed `accept-loss` could still give up outdated homes

**Finder.** A model, while it made the simulation's checker end a consent with its command. Not run on real processes.

**Symptom.** The command timed out or lost its leader, and the manager gave up the homes afterwards. Their files were then
ignored when they returned, and reads failed.

**Cause.** The leader withdrew only a consent that named streams. The manager acted on its cached `VolumeRecord`, and
stored the result without a condition.

**Fix.** The leader withdraws every consent for homes that has no running command, and does so before it reports a failure.
A serving manager gives up a home by a commit that compares the `VolumeRecord`, and changes its own state only afterwards.
So the command also succeeds only once its effect is stored.

**Cost.** One more commit for each command. A recovery that applies a consent for lost log records still tests only its
cached record.

**Test.** `UnverifiedCopyTest.WithdrawnConsentDoesNotGiveUpHomes`, `VerifiedCopyTest.ConsentForHomesIsWithdrawnBeforeTheCommandFails`
and `NextLeaderWithdrawsTheConsentForHomes`. Each failed without the fix.
