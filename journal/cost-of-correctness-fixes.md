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
