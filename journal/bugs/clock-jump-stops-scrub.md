# A forward clock jump stopped the scrub

## Found by

A model tester, on real processes at `d4f34c0`.

## Symptom

After the clock had been a day ahead, sleeping disks were not scrubbed, while `status` showed them as just verified.

## Cause

The scrub stored a time in the future, and the node reported the current time in its place.

## Fix

A node replaces a future time by an invalid one, which is urgent and which `status` counts as unknown. The controller
also boots a server that is off with a time far in the future.

## Cost and limits

A backward step of the clock repeats the scrub of the homes that were verified within that step. A node whose clock
stays more than 1/30 of the period ahead keeps its disks spinning.

## Tests

`ScrubStatusTest`,
`ScrubberTest.TimeThatAWrongClockHasSetIsInvalidAndUrgent` and
`ScrubPlannerTest.ServerWithAVerificationInTheFutureBootsAndBlocksNoOther`.
