# CI time

CI must finish within 90 minutes on two cores, and it processes every source file three times: for the
release build, for the sanitizer build and for clang-tidy. Parsing library headers took more than half
of a compilation. CPU seconds at `-O2`, one run each, on a host that was running other builds:

| File | Parsing only | Compilation | With a precompiled header |
| --- | --- | --- | --- |
| `manager/reclaimer.cc` | 4.4 | 6.3 | 4.0 |
| `cli/node_command.cc` | 5.2 | 8.1 | 5.8 |
| `hardware/disk_test.cc` | 4.4 | 8.0 | 4.5 |

Two precompiled headers were adopted, one for modules and one for tests. clang-tidy runs without them,
so a missing `#include` still fails. Building the sanitizers at `-O0` would save another 3 to 5 s a file;
it was not adopted, because the end-to-end tests need a binary that keeps up with its heartbeats.
CLI11 is included by one file only.

From a fresh clone, `make lint` then took 25 CPU minutes and `make test` 43, again on a busy host. Pinned
to two cores, the end-to-end tests took 7 minutes 46 seconds.

Later, with 181 end-to-end tests, on a clean Debian 12 pinned to two cores that other jobs shared, all steps took 66 minutes:
9 for the packages, the build and the demo, 21 for `make test`, 16 for `make lint` and 20 for
`make test-sanitize`. No test failed because of the core count.
With 202 tests, at `4eb6c60`, the same steps took 12, 20, 13 and 17 minutes, and every test passed or, for
lack of root, was skipped.
