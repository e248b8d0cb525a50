# Waiting reads and the gateway's memory

## Problem

A read reserved the memory for its reply on arrival, from one FIFO pool. Seventeen clients that read a powered-off
archive held all of it, even after they had exited, and a read of a `latency` volume took 75 s. Reads that wait
without a limit, instead of failing after 10 minutes, would make that permanent.

## Options

Only the last one was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Reserve nothing for reads | A client that does not receive makes replies accumulate. |
| A volume may hold as much as remains free | 22 waiting volumes with one connection each exhaust 1 GiB. |
| Every read releases its memory after 1 s, and repeats | Doubles the reads of each spin-up, and distorts the stall counts. |
| A quarter is reserved for volumes below 1/256 of the pool, and only such a volume evicts old reads (chosen) | No extra reads until the reserve is exhausted. |

## Noticing a client's exit

At a buffer limit the gateway stops reading, so it does not see the end of the input. `POLLRDHUP` alone is not
enough, because a client may shut down its sending side after `DISC`. The gateway then reads the rest of the
socket's buffer, and continues only if that ends with `DISC`.
