# Many volumes with snapshots deadlock small logs

**Finder.** The simulation.

**Symptom.** 32 volumes with snapshots and one without overloaded four logs of 16 MiB. Writes failed with `ENOSPC`, and the logs were
never reclaimed. Seed 2529 of the fault simulation at `237896e` ended in the same deadlock after the destruction of a machine.

**Cause.** A reclaim needs the old units preserved, and a preservation needed log space. The pending units of all volumes can
need more than the relocation reserves hold, and re-logging and sent writes use those too.

**Fix.** From 94% log fill the preservation is [direct](../../docs/design/protocol.md#direct-preservation): it writes the slots to all homes of
the store, and their entries to the `VolumeState`. A logged batch that every log refuses is cancelled, and repeated that way.

**Rejected or failed.** A wait of 5 s before the use of the last log space made seed 2529 converge only if it applied early, and is removed.
A reserve in the loggers cannot be recycled, because the store's records follow the clients' in a stream. If entries went straight
to the homes, a crash would leave tables that differ, and a later manager could reuse a slot that one of them lists.

**Cost.** Feature level 5, and a new field of the `VolumeState`. Each direct batch of up to 1 MiB takes an etcd commit and a durable
write to each home in turn. It needs all homes of the store at once, so with full logs it waits for their boot or repair.

**Test.** `src/manager/snapshot/direct_writer_test.cc`, and `Overloads/ExcessTest` in `src/simulator/cluster/preservation_test.cc`, where 3
of 9 loads fail without the fix. A trial build that reproduces seed 2529 converges if the fix applies from second 20, 30, 36, 38 or 39.
