# A fenced client wrote to a later volume of the same name

- **Found by:** a model tester.
- **Symptom:** A fenced QEMU kept reconnecting, and overwrote a volume that was deleted and restored under its name.
- **Cause:** Every new volume started without a fence token.
- **Fix:** `DeletedVolumesRecord` keeps the hashes of fenced names and their highest token. The next volume of such a
  name starts above it.
- **Cost:** Its export name is no longer the bare name. The record covers 16,384 names, and a leader of `d4f34c0` drops
  them when it deletes a volume during the upgrade.
- **Test:** `ClusterConnectionTest.FencedExportNamesDoNotOpenLaterVolumesOfTheSameName` and `test_recreated_volumes.py`.
  The tester's script verifies the volume through the bare name, which is the fenced client's export name, so no fix can
  pass it. Its replacement reads through the volume's current URI.
