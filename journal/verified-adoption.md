# An adoption verifies its homes

## Problem

At `9c71e9f`, seeds 40289549, 40300142 and 40323402 lost data with damage to one machine. `unlisted adopt` took the home
with the highest watermark without reading it. The copy then declared its damaged range lost, and `unlisted discard` had
already erased the intact home.

The traces showed a second cause: each adoption started about 5 s before the last node had searched its disks. It could
thus miss the intact home, or the last runs of a volume, which a discard then erased too.

## Options

| Option | Assessment |
| --- | --- |
| Adopt every home as readable | Not built. Homes can differ above their watermarks, so a sector would alternate between two versions. |
| Let the manager fall back to the other homes for damaged sectors | Not built. A sector that a client has read could later return older data, and it needs a new state of a home and a feature level. |
| Only refuse the discard | Keeps the data, but the volume has lost ranges, which is what the seeds detect. |
| Wait for the searches, read the candidates, and refuse the discard | Chosen. It costs one more read of each run before the volume serves. |

A home with watermark 0 can be an unfinished copy whose checksums all hold, so it never replaces a damaged one. If every
candidate is damaged, or the selected one is damaged later, the volume gets lost ranges and the other homes stay.

With the change applied to `9c71e9f`, each trace is the same until the adoption, finds the damaged home, and passes.
