# Resizes take the home slots that a snapshot store needs

**Finder.** A model tester, on real processes.

**Symptom.** Two disks of 256 MiB with `disk.extent_size=64K` hold a full volume of 32 MiB with a snapshot. A second
volume grows in steps of 64 KiB until a resize is refused, at 495 homes on each disk. An overwrite of the first volume
then waits 600 s and fails with `ENOSPC`, although over half of the bytes are free. No data is lost.

This is a regression of `9e5d056`. `9bf788d` passes with the same commands, but has a worse failure at about 580 homes.

**Cause.** Creations, resizes, snapshot stores and repairs shared `GetMaxHomeCount`.

**Fix.** Creations and resizes leave 1/8 of that count to internal runs, repairs and moves.

**Cost.** They are refused that much earlier. Stores and moves can still use up the rest.

**Test.** `src/policy/placement/placement_test.cc`: `VolumesLeaveHomesToSnapshotStores`.
