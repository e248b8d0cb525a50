# A clone gave up data that could return

- **Found by:** a model tester, and a model's design review.
- **Symptom:** While both loggers of its origin ran on outdated files, a clone marked all uncopied units as lost.
- **Cause:** `kIoError` meant both a final loss and one that can end.
- **Fix:** Snapshot requests report the second as `kRecoverableLossError`. A clone retries it, and fails its clients'
  reads of uncopied units meanwhile.
- **Cost:** The copy waits for the files, or for `volume accept-loss` of the origin.
- **Test:** `SnapshotFaultTest.CloneWaitsForTheLogsOfItsOrigin` and `CloneContinuesWhenTheHomesOfItsOriginReturn`.
