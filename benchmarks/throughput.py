"""Measures request rates, latency, CPU and memory of spindown and Ceph RBD, in alternation."""

import argparse
import json
import os
import re
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager
from dataclasses import asdict, replace
from functools import partial
from itertools import product
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO

from benchmarks.clients import Metrics, run_fio, start_block_load
from benchmarks.processes import get_cpu_seconds, get_resident_mib, get_written_bytes
from benchmarks.roofline import Roofline
from benchmarks.scenarios import FINAL_VERIFICATION, INITIAL_FILL, SCENARIOS, Load, Scenario
from benchmarks.systems import RunningSystem, start_ceph, start_spindown
from benchmarks.tables import format_spread, print_header, print_row
from harness.cluster import MIB
from harness.commands import BINARY

MEDIAN_COLUMNS = {
    "p50_us": "p50 µs",
    "p99_us": "p99 µs",
    "p999_us": "p99.9 µs",
    "cpu_us": "CPU µs",
    "memory_mib": "Memory MiB",
    "write_amplification": "Device bytes per byte",
    "backlog_mib": "Backlog MiB",
}

SystemStarter = Callable[[Scenario], AbstractContextManager[RunningSystem]]
# The metrics of each round, by scenario name, load and system name.
Results = dict[tuple[str, Load], dict[str, list[Metrics]]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--loads", default="", help="regular expression for 'SCENARIO: LOAD'")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each system")
    parser.add_argument("--seconds", type=float, default=10, help="measured time of each load")
    parser.add_argument("--warmup-seconds", type=float, default=3, help="unmeasured time before it")
    parser.add_argument("--cores", type=int, default=12, help="for servers and client together")
    parser.add_argument("--baseline", type=Path, help="another spindown binary to compare with")
    parser.add_argument("--without-ceph", action="store_true", help="measure only spindown")
    parser.add_argument("--results", type=Path, help="JSON lines file to append to and report on")
    return parser.parse_args()


def measure_scenario(
    system: RunningSystem, scenario: Scenario, warmup_seconds: float, seconds: float
) -> Iterator[tuple[Load, Metrics]]:
    with start_block_load(system.targets) as run_load:
        run_load(INITIAL_FILL, 0)
        if scenario.uses_fio:
            run_load = partial(run_fio, system.targets[0], scenario.data_size)
        for load in scenario.loads:
            run_load(load, warmup_seconds)
            start_cpu_seconds = get_cpu_seconds(system.process_ids)
            start_written_bytes = get_written_bytes(system.process_ids)
            metrics = run_load(load, seconds)
            cpu_seconds = get_cpu_seconds(system.process_ids) - start_cpu_seconds
            written_bytes = get_written_bytes(system.process_ids) - start_written_bytes
            transferred_bytes = metrics["request_count"] * load.request_size
            metrics["write_amplification"] = round(written_bytes / transferred_bytes, 1)
            metrics["backlog_mib"] = round(system.get_backlog_bytes() / MIB)
            metrics["cpu_us"] = 1e6 * cpu_seconds / metrics["request_count"]
            metrics["memory_mib"] = get_resident_mib(system.process_ids)
            yield load, metrics
        if not scenario.uses_fio:
            run_load(FINAL_VERIFICATION, 0)


def run_rounds(arguments: argparse.Namespace, output: IO[str]) -> None:
    starters: dict[str, SystemStarter] = {"spindown": partial(start_spindown, BINARY)}
    if arguments.baseline:
        starters["baseline"] = partial(start_spindown, arguments.baseline.resolve())
    if not arguments.without_ceph:
        starters["Ceph"] = start_ceph

    for index, name, system_name in product(range(arguments.rounds), arguments.scenarios, starters):
        loads = SCENARIOS[name].loads
        loads = [load for load in loads if re.search(arguments.loads, f"{name}: {load}")]
        scenario = replace(SCENARIOS[name], loads=loads)
        if system_name == "Ceph" and not scenario.runs_on_ceph:
            continue
        print(f"round {index + 1}: {name} on {system_name}", file=sys.stderr)
        with starters[system_name](scenario) as system:
            for load, metrics in measure_scenario(
                system, scenario, arguments.warmup_seconds, arguments.seconds
            ):
                print(json.dumps([name, asdict(load), system_name, metrics]), file=output)


def parse_results(lines: Iterable[str]) -> Results:
    results: Results = defaultdict(lambda: defaultdict(list))
    for name, load, system_name, metrics in map(json.loads, lines):
        results[name, Load(**load)][system_name].append(metrics)
    return results


def print_results(results: Results, roofline: Roofline) -> None:
    print_header(["Scenario", "Load", "System", "Requests/s", "Roofline", *MEDIAN_COLUMNS.values()])
    for (name, load), rounds_by_system in results.items():
        limit = roofline.get_request_rate(load, SCENARIOS[name])
        for system_name, rounds in rounds_by_system.items():
            rates = format_spread([metrics["requests_per_second"] for metrics in rounds])
            medians = [statistics.median(row[key] for row in rounds) for key in MEDIAN_COLUMNS]
            print_row([name, str(load), system_name, rates, limit, *medians])


def main() -> None:
    arguments = parse_arguments()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.cores])
    roofline = Roofline()
    roofline.print_costs()
    with arguments.results.open("a+") if arguments.results else TemporaryFile("w+") as file:
        run_rounds(arguments, file)
        file.seek(0)
        print_results(parse_results(file), roofline)


if __name__ == "__main__":
    main()
