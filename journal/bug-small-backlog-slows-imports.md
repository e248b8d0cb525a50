# A small backlog bound slows an overloaded import

**Status.** Open. It costs only throughput: no write is refused.

**Finder.** The first form of `tests/simulator/test_bulk_writes.py`, rerun by a model.

**Reproduction.** `test_overloaded_import_keeps_that_rate_with_a_small_backlog_bound` offers 750 MiB/s to six servers with
`manager.max_offloaded_size=2G`, and requires 128 MiB/s. At `9121d32` seeds 1 to 3 get 126, 122 and 127 MiB/s. The default bound
on 24 servers gets 147.

**Cause.** Not diagnosed. Seed 1 got 131 MiB/s before the pipelined log writer. The backlog stays at 85 to 90% of its bound, so
reclaim limits the rate. It may read from logs that the pipelined appends keep busy; that is a guess.
