# Live log records were never verified

## Found by

A model tester, on real processes at `d4f34c0`.

## Symptom

A flipped bit in the log of a sleeping volume survived three scrub periods while `status` showed a current verification.
The loss of the other logger then lost data.

## Cause

Only homes had a scrubber.

## Fix

`LogScrubber` reads the summaries, trailers and data of all live records, and reports damage in a `ReleaseLogRequest`
until the record is truncated, so also after a failover. The verification time of a disk includes its log, and the
controller wakes a disk that has only log records.

## Cost and limits

A log is read once after each boot with live records, and whenever it has not been empty for 70% of the period. A
manager of `d4f34c0` ignores the appended field, and releases the records as those of a full log.

## Tests

`LogScrubberTest`, and `test_scrub_replaces_a_damaged_log_record`.
