# The scrub verified the page cache

**Finder.** A model tester.

**Symptom.** A bit that flipped below the file system survived three scrubs while `status` showed two copies. After a
remount and the loss of the other disk, the sector was unreadable.

**Cause.** Disk files are buffered, except with `passthrough` on 512-byte sectors, so a cached page answered the scrub.

**Fix.** The reads of both scrubs, of superblocks and of probes carry `is_verification`, and `FileDevice` evicts their
range first.

**Cost.** One `posix_fadvise` for each such read, which evicts the aligned 2 MiB around it. Not measured.

**Test.** `test_scrub_reads_the_medium_below_the_page_cache`, which needs a loop device.
