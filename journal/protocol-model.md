# Model checking the protocol

## Problem

The write, fence, recovery and truncation protocol had been reviewed by reasoning only. The check has to
fit in two minutes of CI.

## Options

| Model | Epochs, writes, power cuts | States | Time |
| --- | --- | --- | --- |
| A read as separate steps: arrival, two confirmations, data, reply | 2, 1, 2 | 15,723,611 | 44 s |
| The same | 2, 2, 1 and 3, 1, 1 | stopped | over 100 s |
| A read as one assertion without state | 2, 1, 2 | 192,591 | 0.3 s |
| The same | 2, 2, 1 | 1,208,396 | 2.6 s |
| The same | 3, 1, 1 | 1,586,585 | 3.4 s |
| The same, run once and not in CI | 3, 2, 0 | 8,351,674 | 19 s |

The one-step read is sound because fences only rise: a barrier that passes later would have passed at
the read's arrival. A read can also expose a re-logged version that nobody acknowledged, so the model
treats each recovered version as read when the manager starts to serve.

## Findings

No bound produced a counterexample to the design. Two deliberate bugs survived the first bounds
(2 epochs, 2 writes, 1 power cut), which shows what a fault test must contain:

- Acknowledging before the sync needs both members to lose power. With one, the partner has the record.
- Skipping the re-log of the tail needs a third epoch. The second manager serves the record from its
  map, and only its successor finds it above the seal.

The model has one sector and no allocation map. Reading the manager against the invariants found two
losses that it cannot express: recovery did not mark recovered records as allocated, and it treated a
disk that had failed temporarily as destroyed.

Two later rules of recovery were added to the model: drop the streams of epochs after an open stream, and
drop a tail record that a member lacks although it has not restarted. All four bounds still pass, with
slightly fewer states than in the table.
