# The cost of the correctness fixes

`d4f34c0` and `0de5422` ran alternately, three times each, on an otherwise idle host with 32 AMD EPYC cores: four nodes
with two `passthrough` disks, `always-on`, a cache of 64 MiB, and one volume of 512 MiB. fio ran each load for 4 s at depth 32.

| Requests/s | `d4f34c0` | `0de5422` | Ratio of medians |
| --- | --- | --- | --- |
| 1 MiB sequential writes | 449, 496, 443 | 484, 417, 462 | 1.03 |
| 1 MiB random reads | 1,826, 1,833, 1,689 | 1,628, 1,732, 1,944 | 0.95 |
| 4 KiB random reads | 49,900, 45,600, 37,300 | 39,900, 36,600, 42,000 | 0.88 |
| 4 KiB random writes | 21,100, 18,100, 19,200 | 17,100, 17,100, 21,500 | 0.89 |

All ranges overlap, so a cost of about 10% for small requests is possible, but not established. No fix was measured alone.

The later fixes were measured in the same way, with 3 s for each load. The last row has depth 1.

| Requests/s | `9bf788d` | `4cc1768` | Ratio of medians |
| --- | --- | --- | --- |
| 1 MiB sequential writes | 459, 512, 463 | 527, 447, 460 | 0.99 |
| 1 MiB random reads | 1,829, 1,767, 1,591 | 1,769, 1,647, 1,610 | 0.93 |
| 4 KiB random reads | 47,400, 40,900, 43,300 | 40,300, 40,100, 44,300 | 0.93 |
| 4 KiB random writes | 21,400, 18,300, 19,500 | 17,500, 20,100, 20,400 | 1.03 |
| 4 KiB random writes, each with a `FLUSH` | 2,126, 2,008, 1,971 | 1,691, 1,583, 1,759 | 0.84 |

Only the ranges of the last row do not overlap: `FLUSH` now takes a round trip to the manager.

All fixes together, measured as in the first table, four times each:

| Requests/s | `d4f34c0` | `731211e` | Ratio of medians |
| --- | --- | --- | --- |
| 1 MiB sequential writes | 420, 431, 453, 479 | 444, 488, 418, 386 | 0.98 |
| 1 MiB random reads | 1,748, 1,356, 1,727, 1,628 | 1,635, 1,527, 1,359, 1,593 | 0.93 |
| 4 KiB random reads | 43,300, 42,000, 41,200, 38,600 | 42,700, 43,000, 32,500, 37,600 | 0.97 |
| 4 KiB random writes | 20,000, 18,100, 19,000, 19,100 | 17,800, 20,300, 17,600, 17,100 | 0.93 |

All ranges overlap. A whole run took 8% more CPU time.
