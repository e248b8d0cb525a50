"""Simulates the repair after a fault under `office-week`, and the reads beside it."""

import argparse
import csv
import json
import statistics
import subprocess
import tempfile
from pathlib import Path

from benchmarks.tables import print_header, print_row
from harness.commands import BINARY

FAULT_SECONDS = 600
# The reads that wait for the boot of a partner are no effect of the copy.
BOOT_SECONDS = 180


def measure_repair(event: str, seed: int, options: list[str]) -> list[str | float]:
    with tempfile.TemporaryDirectory() as directory:
        events_path, timeline_path = Path(directory, "events"), Path(directory, "timeline")
        events_path.write_text(f"{FAULT_SECONDS}000000,{event}\n")
        command = [str(BINARY), "simulate", "--workload=office-week", f"--seed={seed}", "--json"]
        command += [f"--events={events_path}", f"--timeline={timeline_path}", *options]
        report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
        rows = list(csv.DictReader(timeline_path.read_text().splitlines()))
    assert report["lost_write_count"] == report["stale_read_count"] == 0
    repair_seconds = report.get("repair_seconds")
    if repair_seconds is None:
        return [event, str(seed), "no complete repair", "", ""]
    rows = [
        row
        for row in rows
        if BOOT_SECONDS < 3600 * float(row["hours"]) - FAULT_SECONDS <= repair_seconds
    ]
    slow_count, read_count = (
        sum(int(row[column]) for row in rows) for column in ("slow_read_count", "read_count")
    )
    median_p99_ms = statistics.median(float(row["read_p99_ms"]) for row in rows)
    return [event, str(seed), repair_seconds / 60, 100 * slow_count / read_count, median_p99_ms]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `simulate`.")
    parser.add_argument("--faults", nargs="+", default=["fail_disk,34", "destroy_node,2"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--nodes", default="24")
    parser.add_argument("--start-hour", default="58")
    parser.add_argument("--hours", default="1", help="A longer repair ends without load.")
    arguments, options = parser.parse_known_args()
    options += [f"--nodes={arguments.nodes}", "--racks=3"]
    options += [f"--start-hour={arguments.start_hour}", f"--hours={arguments.hours}"]
    print_header(["Fault", "Seed", "Repair, min", "Reads over 20 ms, %", "Median read p99, ms"])
    for event in arguments.faults:
        for seed in arguments.seeds:
            print_row(measure_repair(event, seed, options))


if __name__ == "__main__":
    main()
