"""Simulates the repair after a fault under `office-week`, and the requests beside it."""

import argparse
import csv
import json
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.tables import print_header, print_row
from harness.commands import BINARY

# The reads that wait for the boot of a partner are no effect of the copy.
BOOT_SECONDS = 180
TARGET_MS = 20
# The target must hold for the reads of this many rows together, and be able to end a run.
STABLE_ROW_COUNT = 6
POLL_SECONDS = 2
HEADER = [
    "Fault",
    "Seed",
    "Lost GB",
    "Repair of 50% / 90% / all, min",
    "p99 under 20 ms from, s",
    "Reads over 20 ms, %",
    "Median read p99, ms",
    "Longest write, s",
    "Longest unaffected request, s",
]

Row = dict[str, float]


def read_rows(path: Path, fault_seconds: int) -> list[Row]:
    """Return the complete rows after the fault, with the time since then as `seconds`."""
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(lines)]
    for row in rows:
        row["seconds"] = round(3600 * row["hours"]) - fault_seconds
    return [row for row in rows if row["seconds"] > 0]


def get_slow_percent(rows: list[Row]) -> float:
    return 100 * sum(row["slow_read_count"] for row in rows) / sum(r["read_count"] for r in rows)


def find_repair_seconds(rows: list[Row], remaining_fraction: float) -> float | None:
    peak = max(rows, key=lambda row: row["degraded_bytes"])
    limit = remaining_fraction * peak["degraded_bytes"]
    later_rows = rows[rows.index(peak) :] if peak["degraded_bytes"] > 0 else []
    return next((row["seconds"] for row in later_rows if row["degraded_bytes"] <= limit), None)


def find_recovery_seconds(rows: list[Row]) -> float | None:
    """Return the end of the first row after all stalls from which the target holds for a minute."""
    stall_seconds = max((row["seconds"] for row in rows if row["read_p99_ms"] > 1000), default=0)
    for index, row in enumerate(rows[: 1 - STABLE_ROW_COUNT]):
        is_stable = get_slow_percent(rows[index : index + STABLE_ROW_COUNT]) < 1
        if is_stable and row["seconds"] > stall_seconds and row["read_p99_ms"] < TARGET_MS:
            return row["seconds"]
    return None


def summarize_rows(rows: list[Row]) -> list[str | float]:
    repair_seconds = [find_repair_seconds(rows, fraction) for fraction in (0.5, 0.1, 0)]
    end_seconds = max(repair_seconds[-1] or rows[-1]["seconds"], BOOT_SECONDS + 60)
    copy_rows = [row for row in rows if BOOT_SECONDS < row["seconds"] <= end_seconds] or rows
    return [
        max(row["degraded_bytes"] for row in rows) / 1e9,
        " / ".join(f"{seconds / 60:.1f}" if seconds else "-" for seconds in repair_seconds),
        find_recovery_seconds(rows) or "never",
        get_slow_percent(copy_rows),
        statistics.median(row["read_p99_ms"] for row in copy_rows),
        max(row["write_max_ms"] for row in rows) / 1000,
        max(row["unaffected_max_ms"] for row in rows) / 1000,
    ]


def simulate_fault(
    event: str, seed: int, arguments: argparse.Namespace, options: list[str]
) -> list[Row]:
    with tempfile.TemporaryDirectory() as directory:
        events_path, timeline_path = Path(directory, "events"), Path(directory, "timeline")
        events_path.write_text(f"{arguments.fault_seconds}000000,{event}\n")
        command = [str(BINARY), "simulate", "--workload=office-week", f"--seed={seed}", "--json"]
        command += [f"--events={events_path}", f"--timeline={timeline_path}", *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            while arguments.no_audit and process.poll() is None:
                time.sleep(POLL_SECONDS)
                rows = read_rows(timeline_path, arguments.fault_seconds)
                if len(rows) > STABLE_ROW_COUNT and (
                    find_repair_seconds(rows[:-STABLE_ROW_COUNT], 0)
                    or rows[-1]["hours"] >= round(arguments.hours, 4)
                ):
                    process.kill()
                    return rows
            report = json.loads(process.communicate()[0])
        assert report["lost_write_count"] == report["stale_read_count"] == 0
        return read_rows(timeline_path, arguments.fault_seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `simulate`.")
    parser.add_argument("--faults", nargs="+", default=["fail_disk,34", "destroy_node,2"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--nodes", default="48")
    parser.add_argument("--racks", default="4")
    parser.add_argument("--start-hour", default="58")
    parser.add_argument("--fault-seconds", type=int, default=600)
    parser.add_argument("--hours", type=float, default=1.5, help="Must include the repair.")
    parser.add_argument("--no-audit", action="store_true", help="End with the repair or the load.")
    arguments, options = parser.parse_known_args()
    options += [f"--nodes={arguments.nodes}", f"--racks={arguments.racks}"]
    options += [f"--start-hour={arguments.start_hour}", f"--hours={arguments.hours}"]
    print_header(HEADER)
    for event in arguments.faults:
        for seed in arguments.seeds:
            rows = simulate_fault(event, seed, arguments, options)
            print_row([event, str(seed), *summarize_rows(rows)])


if __name__ == "__main__":
    main()
