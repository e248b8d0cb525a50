# `status` counted an erased log while a recovery copied its tail

**Finder.** The fault simulation: seed 82000364 at `9bf788d`.

**Symptom.** A machine with the manager and one log member was erased. During the recovery, `status` showed two copies
of a write that only the other member held.

**Cause.** The recovery recorded a member as verified if it had every record below the known committed index. An
acknowledged record can lie above that index.

**Fix.** A stream with a tail leaves its restarted members to the `CopyVerifier`, which runs once the tail is re-logged
and the seal is stored. The seed's trace is unchanged up to the former violation, and it passes.

**Cost.** Such a member counts up to two seconds later.

**Test.** `RecoveryTest.ErasedMemberIsNoCopyOfTheTail`.
