# A trim of an unfinished clone copies its whole range

**Finder.** A model's design review and a model tester.

**Symptom.** A trim of 2 GiB of a clone of an empty volume took 73 s.

**Cause.** `CloneCopier::CopyRange` read the origin and committed the bitmap for each MiB in sequence.

**Fix.** A large range uses the origin's allocation map, and copies the allocated parts concurrently.

**Cost.** None. A trim still waits for the copy of its allocated units.

**Test.** `src/simulator/cluster/snapshot_load_test.cc`: `TrimOfACloneCopiesOnlyAllocatedUnits`.
