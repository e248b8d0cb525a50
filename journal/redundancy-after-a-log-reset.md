# A report that predates a log reset proves one copy

## Problem

Seed 20515240 lost both members of a stream at 5f38e93. The manager opened the stream and was cut off from the leader
3 ms later. Its last report lacked the stream, so `status` showed two copies until the failure timeout, while the
simulation erased first one member and then the other.

| Option | Result |
| --- | --- |
| Also count the streams of the leader's `VolumeState` | Built; the trace did not change. The leader rereads that state only when a report asks for it |
| Read every `VolumeState` for each `status` | Not built: 2,400 reads for each request |
| Distrust the reports that predate any unplanned boot | Not built: a power cut of 1,000 nodes would request up to 1,000,000 reports |
| Distrust the reports that predate a boot with a reset log, and request new ones | Chosen. Redundancy is 1 for one round trip |

The seed passes with the rule always enabled, and with it enabled only from 173.6 s. Log damage that leaves the disk
generation intact can still go uncounted until the manager reports or is replaced.

## Two other seeds of that run

Seed 22510539 failed a slow but working disk, because the failure timeout included the wait in the device's queue of
256 commands. Only the oldest command is now timed. The trace is the same up to that failure, and the seed passes.

Seed 22617621 is the truncation of `state-in-logger-journals.md`. It passes when the one commit before that truncation
also reaches the stream's members.
