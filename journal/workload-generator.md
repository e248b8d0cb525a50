# The workload generator and the history checker

## Generator

A week on 24 servers is about 800 million requests, with a budget of 100 ns for each.

A heap with one entry for each volume would cost log n for each request. The generator instead draws
one Poisson process for the whole cluster and picks the source from an alias table that it rebuilds
each minute. Zipf ranks come from rejection-inversion, and a rank's position is a hash, so a volume
has no table. Only this design was built.

| Run, `-O2`, one core of a busy host | Requests | ns a request |
| --- | --- | --- |
| 24 servers, 168 hours | 793,784,503 | 78.9 |
| 600 servers, one peak hour | 324,460,342 | 81.6 |

The reference leaves open whether "150 requests/s at peak" is the daytime mean or its maximum, and
whether archives share in it. Its total of about 800 million decides: the daytime mean of the shares
and databases gives 794 million.

Trace files with mutated formatting exposed two silent misreads in the first reader. It skipped a row
that began with `#DIV/0!` as a comment, and took a host name with a different Unicode form as a new
volume. A comment now needs a space after `#`, and identifiers are ASCII.

## History checker

A general linearizability search is exponential. With a unique value for each write, the zone test of
Gibbons and Korach takes O(n log n). A unit test compares it with exhaustive search on 20,000 random
histories. Zeroing writes break uniqueness; for them the check has no false positive in another
20,000 histories, but it is not complete.

Linearizability lets a write without a reply take effect at any later time, so it accepts a paused
gateway that replays an old write. The checker adds one rule for that: an abandoned write must not
be visible after a later write of the same client to that sector.

## Fuzzing

90 s of libFuzzer with ASan and UBSan for each target found nothing: 293,641 inputs for log recovery,
234,905 for NBD, 741,545 for RPC and 330,327 for traces.
