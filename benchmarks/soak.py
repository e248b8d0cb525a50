"""Samples memory, file descriptors and etcd's database under a sustained, verified load."""

import argparse

from benchmarks.clients import start_block_load
from benchmarks.processes import count_descriptors, get_resident_mib
from benchmarks.scenarios import FINAL_VERIFICATION, INITIAL_FILL, Load, Scenario
from benchmarks.systems import start_spindown
from benchmarks.tables import print_header, print_row
from harness.cluster import MIB
from harness.commands import BINARY

SCENARIO = Scenario([Load(write_share=0.6, queue_depth=1)], volume_count=8, cache_size="64M")
SAMPLE_COUNT = 12


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=60, help="duration (default: 60)")
    interval_minutes = parser.parse_args().minutes / SAMPLE_COUNT

    with start_spindown(BINARY, SCENARIO) as system, start_block_load(system.targets) as run_load:
        run_load(INITIAL_FILL, 0)
        print_header(["Minute", "Requests/s", "p99 µs", "Memory MiB", "Descriptors", "etcd MiB"])
        for sample_number in range(1, SAMPLE_COUNT + 1):
            metrics = run_load(SCENARIO.loads[0], 60 * interval_minutes)
            database_paths = system.directory.rglob("member/snap/db")
            print_row(
                [
                    sample_number * interval_minutes,
                    metrics["requests_per_second"],
                    metrics["p99_us"],
                    get_resident_mib(system.process_ids),
                    count_descriptors(system.process_ids),
                    max(path.stat().st_size for path in database_paths) / MIB,
                ]
            )
        run_load(FINAL_VERIFICATION, 0)


if __name__ == "__main__":
    main()
