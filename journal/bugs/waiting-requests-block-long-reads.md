# The waiting requests of one volume blocked the long reads of another

- **Found by:** The fault simulation, seed 2623, with 256 KiB of memory and a partition.
- **Symptom:** A volume served writes, but refused a read of 512 KiB for as long as another volume of its node could not recover.
- **Cause:** The queue of reads admitted a long first entry only below the node's limit for client requests, which the other volume's waiting requests had apparently reached.
- **Fix:** A volume's only read is always admitted, as its data already was. A long write can still be refused, because it brings its data.
- **Test:** `MemoryLimitTest.WaitingRequestsOfAnotherVolumeDoNotBlockALongRead`.
