# Creations and resizes succeed beyond the capacity of a disk's home list

- **Found by:** A model tester, on real processes.
- **Symptom:** With 1 GiB disks and `disk.extent_size=64K`, 1,200 creations or 1,300 resizes succeeded. Writes then failed
  with `ENOSPC` on a cluster that was 15% full. No data was lost. By calculation, a default disk lists about 16,000 homes.
- **Cause:** `HomeDisk` enforces `GetHomeListCapacity`, but placement counts only bytes. The surplus homes are never
  reserved, so their records fill the logs.
- **Status:** Open; no fix attempted.
- **Test:** `test_every_accepted_resize_is_writable` is expected to fail. It passes with 499 extents instead of 900.
