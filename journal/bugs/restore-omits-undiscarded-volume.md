# A second restore omitted a volume that nobody had discarded

**Finder.** A model tester, in the fix of `restore-revives-discarded-volume`.

**Symptom.** A volume whose writes were only in logs was omitted while its loggers were down.

**Cause.** A discard was inferred once the nodes of the desired homes had searched their disks.

**Fix.** The nodes of the stored homes and log streams must have searched too.

**Cost.** A discarded volume can reappear if one of its loggers never searched.

**Test.** `MetadataRestoreTest.VolumeWithALogOrAHomeOnAnUnsearchedNodeIsNotOmitted`.
