# The latency targets of release 0.4.0

[Performance](../docs/evaluation/performance.md) has the figures and their method. This entry says what stands in the way of each missed target.
The slow network, the `adaptive` half hours at three times the load, the eight hours of the database and `bulk-day` under `always-on` ran on `5d23f3bb`. The other runs include the later changes for imports and prefetching, but not every commit of the release.

## Three times the load

Earlier runs held both gates, but had 12 servers or lasted 15 minutes. On 24 servers the read gate fails under `adaptive` and holds under `always-on`, on the same requests.

| Seed, start hour + hours | Read p99, ms | Longest read, s | Reads of a log | Slow ones among them | Their share of all slow reads |
| --- | --- | --- | --- | --- | --- |
| 911, 58 + 0.5 | 22.7 | 25 | 2.8% | 25% | 54% |
| 912, 58 + 0.5 | 21.8 | 39 | 2.5% | 29% | 65% |
| 911, 56.5 + 1 | 25.8 | 60 | 3.9% | 26% | 67% |

Only 1 to 2% of the reads of homes are slow. The time is in `disk_queue`, with a mean of 26 to 28 ms. The guess that a cold start at the peak causes it was wrong: the third run
includes the ramp, and is worse. This is probably the state of [read-hops.md](read-hops.md#three-times-the-load), in which a backlog exceeds the write buffer and is read
from disks that take appends. **It is not fixed.** The next step is to move the appends off a log that serves many reads.

## Logs on flash

Three of five new seeds have a write p99 under 1.2 ms, and two have 2.8 and 3.2 against a target of 2. The device is not the cause: its queue and service have a p99 of 0.01 and 0.24 ms in
both. The two hops have 1.2 to 1.5 ms each instead of 0.4, and a message of 1 MiB occupies a first-in, first-out link for 0.84 ms. One seed also has 2.1 ms in `group_commit`, which was not examined.

## CPU time

A bare C relay without TLS takes 70 µs for two wakeups on these machines. The 4.4 wakeups of a request therefore cost about 155 µs, and TLS about 75 more by the profile. That leaves 70 µs of the
target of 300 for the product's own code, which takes about 120. Only batching lowers the sum: [twice the load](time-at-full-size.md) took 317 µs. See also [cpu-time-of-a-request.md](cpu-time-of-a-request.md).

## Earlier versions

Release builds alternated on an otherwise idle virtual machine, with one client and one script, for 16 s a load. Cells are the requests/s of each round. In the first round, the host
withheld 110 s of CPU time from each half, which hit `b278678` and the new build. In the second it withheld 16 s from the new build, and in the third 15 s from the old ones.

| Load | `135e439` | `b278678` | New |
| --- | --- | --- | --- |
| 4 KiB read, depth 1 | 6,543; 5,833; 5,179 | 5,881; 5,842; 4,699 | 2,342; 5,569; 5,189 |
| 4 KiB read, depth 32 | 66,761; 62,944; 56,623 | 23,759; 57,712; 47,300 | 11,154; 47,912; 53,796 |
| 4 KiB write, depth 1 | 1,520; 1,555; 2,068 | 1,044; 2,307; 2,122 | 615; 1,858; 2,067 |
| 4 KiB write, depth 32 | 21,461; 22,501; 19,845 | 9,410; 23,784; 19,901 | 10,376; 23,102; 24,499 |
| The same with TLS | 17,851; 13,063; 17,303 | 10,082; 15,587; 15,268 | 9,765; 8,578; 17,392 |
| 1 MiB read, depth 1 | 582; 573; 547 | 225; 419; 341 | 362; 593; 539 |
| 1 MiB read with TLS, depth 32 | 471; 421; 455 | 295; 467; 422 | 376; 412; 517 |
| 1 MiB write, depth 32 | 1,179; 1,066; 1,013 | 324; 443; 417 | 332; 498; 487 |
| 16 volumes, read | 231,547; 239,582; 201,161 | 87,629; 173,577; 136,591 | 121,910; 143,089; 185,248 |
| 16 volumes, mixed | 79,520; 86,308; 61,614 | 39,664; 75,980; 76,055 | 50,949; 48,220; 82,305 |

**Against `b278678`, only two loads are faster in every round:** serial long reads, by 1.4 to 1.6 times, and long writes, by 2 to 17% with a quarter less CPU time. The others are within the noise.

Against `135e439`, three loads are slower in every round:

- **Long writes, by more than half.** That version put two bytes on the device instead of four, because it [deferred reclaim](reclaim-deferral.md) on `passthrough` disks while a load overwrote a small range. That path was deleted on purpose.
- **Both deep reads.** The new build still reclaims the initial fill during the reads of the 16 volumes, with 0.2 to 0.3 device bytes written for each byte read. After a warm-up of 16 s, both losses are gone:

| Load | `135e439` | New |
| --- | --- | --- |
| 4 KiB read, depth 32 | 26,679; 52,092; 50,802 | 42,393; 61,385; 59,868 |
| 16 volumes, read | 144,667; 195,963; 213,735 | 164,188; 207,234; 213,286 |
