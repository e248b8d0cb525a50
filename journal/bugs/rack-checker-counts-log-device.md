# The rack checker expects a home on a log device

**Finder.** The simulation, seed 3218.

**Symptom.** "convergence: timeout in reclaim and repair: volume 1: the homes of a run are in rack r1".

**Cause.** The checker, not the product. Server n01 is the only one outside rack r1. It has one disk and a flash log
device, and the disk fails permanently. A log device stores no homes, so the repair within r1 is the only possible
placement, and the streams still span two racks. `FindSingleRackData` predates log devices, and counted every working
device as space for a home.

**Fix.** `ListUsableNodes` lists the nodes for homes and for streams separately. A working log device in another rack
still requires every stream to span two racks, and a working disk there still requires it of every run. The trace of the
seed is identical up to the first check of convergence that now passes.

**Cost.** None.

**Test.** `RackCheckerTest.LogDeviceIsUsableForStreamsOnly`, and seed 3218.
