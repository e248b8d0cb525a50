# A snapshot store grew within one rack during a drain

**Finder.** The fault simulation: seed 286 at `78d55fc`.

**Symptom.** A new run of the store had both homes in one rack, although the only other rack was merely drained.

**Cause.** `ExtendStoreInPlace` copied the disks of the first run with room, also of one that an earlier repair had left
in one rack.

**Fix.** It prefers a run in two racks, and takes one in a single rack only while a node or disk of another rack has
failed. At `78d55fc`, with the fix enabled only for the last boot of n05, the trace is identical up to the violation,
and the seed passes.

**Rejected or failed.** With the fix enabled from the start the seed passes too, but its trace differs 114 s before the
violation, so that proved nothing.

**Cost.** While the only other rack is drained, the reservation cannot grow, and writes to new units wait as in a full
cluster.

**Test.** `RunExtensionTest.StoreGrowsWithinOneRackOnlyAfterAFailureElsewhere`.
