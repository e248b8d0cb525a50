# Exchanges starved a server

- **Found by:** The simulation: `long-cap --racks 3 --seed 301`.
- **Symptom:** The only home of 16 volumes was powered for about 30 s at a time, and 48,738 reads failed.
- **Cause:** Inferred by a model: an exchange for reads ended 15 s after the spin-up, whatever was still queued, and
  delayed writes took the slot.
- **Fix:** The exchange continues, for up to 3 minutes, while client reads keep one of the server's disks at least 40%
  busy.
- **Attempts and limits:** `waiting_request_count` is no usable signal, because it omits reads that are queued for a
  spinning disk. The original run was not repeated.
- **Cost:** Displaced reads and delayed writes can wait about 2.5 minutes longer.
- **Test:** `CapSelectionTest.ExchangeForReadsLastsWhileTheySaturateADisk`. Without the fix, the server lost its slot
  after 30 s.
