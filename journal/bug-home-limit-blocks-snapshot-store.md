# Resizes take the home slots that a snapshot store needs

**Finder.** A model tester, on real processes.

**Symptom.** Two disks of 256 MiB with `disk.extent_size=64K` hold a full volume of 32 MiB with a snapshot. A second
volume grows in steps of 64 KiB until a resize is refused, at 495 homes on each disk. An overwrite of the first volume
then waits 600 s and fails with `ENOSPC`, although over half of the bytes are free. No data is lost.

This is a regression of `9e5d056`. `9bf788d` passes with the same commands, but has a worse failure at about 580 homes.

**Cause.** From the code: creations, resizes, snapshot stores and repairs share `GetMaxHomeCount`. Bytes have a reserve,
but home slots have none. Repairs are probably affected too; that was not run.

**Fix.** Open; none was tried. Suggested: refuse creations and resizes at a lower count, such as 7/8 of the limit.

**Test.** None. A draft with these steps got `ENOSPC` in 6 of 6 runs, but took 68 to 91 s.
