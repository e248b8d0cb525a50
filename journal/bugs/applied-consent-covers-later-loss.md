# An applied `accept-loss` covered a later loss of its stream

**Finder.** A model, by reading the code.

**Symptom.** After an accepted loss, both logs also lost the remaining records of that stream before they were copied.
The next recovery served older data without a command.

**Cause.** That a loss was applied was inferred from `snapshot_loss_version`, which says nothing about the records that
were missing.

**Fix.** The recovery seals the stream and stores its missing indexes in `StreamRecord::abandoned_indexes`, in the
commit that applies the loss. Any other missing index needs a new consent.

**Cost.** One appended field. If `d4f34c0` applied the loss, or the stream has over 1,024 gaps, a recovery before the
end of the copy needs the command again.

**Test.** `LogLossTest.AppliedConsentDoesNotCoverTheRemainingRecords`.
