# Power requests from several sources

`upsmon` starts one process for each event, and each retries by itself. During an election the restore
overtook the emergency, and every server stayed off. One UPS also ended the emergency of another.

- **Order.** A wall clock steps when a host boots, which is when these events occur. A counter needs a file
  that concurrent processes share. The boot ID and the monotonic clock need neither. The order is kept for each
  source and host: by source alone, a second host with the same `--source` would supersede the first for good.
- **Caps and emergencies are ordered separately.** Otherwise `restore --only cap` would discard an earlier
  emergency of the same host that is still being retried.
- **A soft and a hard cap combine to a hard one.** Enforcing both needs two caps in every planning step.
  The combination can delay reads that the soft cap alone would not, but it never exceeds the hard cap.

Once the emergency was retried, it arrived during `cluster up`, which timed out and stopped the controllers.
Nothing could then receive the restore, so it now leaves them running.
