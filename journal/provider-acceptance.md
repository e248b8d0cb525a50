# Acceptance of the provider's features

## The whole workflow

Cinder's services, the kernel's targets and the package each had a test, but none ran them together. `make test-acceptance` installs the package with
`dpkg` in an emulated guest, and runs a cluster, Cinder and the initiator there. It passed without a change of the product, in 14 minutes on a loaded
host, so `make test` omits it. It attaches with `nvme connect`, because Debian's os-brick cannot, and it runs no Nova.

Two earlier attempts failed for the test's own reasons: 120 s were too few for the growth on emulated processors, and Cinder asks Nova before it
deletes an attachment that names an instance.

## The scripts of a new user's trial

| Expectation | Result |
| --- | --- |
| The metrics have each volume's bytes and latencies, and each disk's load | Holds |
| A recreated volume starts without energy | Holds |
| The replica count can change | Holds |
| 14 empty volumes of 1 TiB fit six servers | Holds with `policy.overcommit_ratio=1.51`. They need 1.503, so 1.5 refuses the last one. |
| A deleted snapshot returns all its space | **Fails.** A volume of 4 TiB that is not thin keeps 128 GiB: a run cannot be removed, and its homes occupy their whole size. A thin one keeps 384 MiB. |
| Creation leaves space to replace a disk | **Fails** on the script's six servers. `policy.reserve_repair_space` applies from eight. |

## Time of the commands

`benchmarks/provisioning.py`, in ms, with five repetitions including the program's start. It is one run of six servers on six cores, on a host with a load
average above 100 and beside a simulation, so the figures are upper bounds. The latency history was nearly empty; [its entry](latency-history.md) has a full one.

| Command | Median, 10 volumes | Median, 30,000 | Slowest, 30,000 |
| --- | --- | --- | --- |
| create | 107 | 747 | 807 |
| create again | 62.3 | 120 | 177 |
| label | 83.8 | 237 | 290 |
| list by label | 76.1 | 208 | 320 |
| rename | 158 | 423 | 475 |
| snapshot | 125 | 366 | 458 |
| clone | 130 | 773 | 821 |
| snapshot of the clone | 117 | 253 | 364 |
| set replicas | 104 | 155 | 213 |
| latency of a volume | 46 | 81.7 | 109 |
| slowest volumes | 51.4 | 41.5 | 146 |
| energy by label | 386 | 743 | 1,641 |
| permit thin volumes | 144 | 11,569 | 15,045 |
| create thin | 94.4 | 666 | 988 |
| connect, and write to 4 chunks | 139 | 1,117 | 1,182 |
| scrape | 5.49 | 29.2 | 33.9 |

The worst is `config set`, which "permit thin volumes" runs. For any setting it saves the policy's history, builds a new policy and placer, and waits for their
first plan. Which of those takes the time was not measured, and it is not fixed. The writes to new chunks of a thin volume wait for the leader's reservations.

`volume export`, `unexport` and `list-exports` run only in the emulated guest, and were not timed with 30,000 volumes.
