# Reads of another volume slow a revert to about 1 MiB/s

**Finder.** A model tester.

**Symptom.** A revert of 128 MiB took 112 s instead of 15 s, and its volume served nothing meanwhile.

**Cause.** The revert read the snapshot at background priority, behind the reads of snapshot exports.

**Fix.** It reads at the priority of a client.

**Cost.** A revert takes disk time from other clients.

**Test.** `src/simulator/cluster/snapshot_load_test.cc`: `RevertSharesTheDisksWithClientReads`.
