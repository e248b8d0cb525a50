# One undecodable record stopped the garbage collection

**Found** by a model's design review. Deleted volumes with higher IDs were never erased.

**Cause.** A round failed at its first error, and was repeated with the same volumes.

**Fix.** The round keeps all data of that volume, logs the error and continues. There is no cost.

**Test.** `UndecodableVolumeDoesNotStopTheCollectionOfOthers` fails without the fix.
