# A preservation never returned to direct writes

**Finder.** Fault seed 637, during the work on [homes-hold-extents.md](../homes-hold-extents.md).

**Symptom.** With logs of 64 KiB, a volume's writes waited for 30 minutes after its repair had ended. Every two seconds a batch of preserved units was
partly logged and then cancelled.

**Cause.** After several cancelled batches the preservation writes directly to the store's homes, but only until a deadline, after which it tries the logs
again. The deadline passed while those homes were being repaired, and only a successful batch reset it.

**Fix.** A batch that is cancelled after the deadline resets it, so the two paths alternate.

**Test.** That seed failed before the fix. Any change alters its execution, and no unit test reproduces the state.
