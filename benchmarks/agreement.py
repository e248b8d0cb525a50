"""Compares the same load on real processes (`replay`) and on virtual time (`simulate`)."""

import argparse
import csv
import json
import subprocess
import sys
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.load_cycle import write_load_cycle
from benchmarks.systems import run_cluster
from harness.cluster import JsonObject
from harness.commands import BINARY, run_spindown
from harness.ports import reserve_ports

# The largest relative difference from the real processes. None: only reported.
TOLERANCES = {
    "read_count": 0,
    "write_count": 0,
    "disk_kwh": 0.05,
    "cluster_kwh": 0.05,
    "read_p99_ms": 0.25,
    "read_p999_ms": None,
    "write_p99_ms": None,
    "spin_up_count": None,
}
# Small disks bound the host space that migrations fill. A default run needs about 20 GB in TMPDIR.
SETTINGS = {"node.cache_size": "256M", "disk.capacity": "64G"}


def run_replay(options: argparse.Namespace, load: list[str]) -> JsonObject:
    with reserve_ports() as port, run_cluster(
        port,
        SETTINGS,
        nodes=options.nodes,
        disks_per_node=options.disks_per_node,
        policy=options.policy,
    ) as cluster:
        command = [str(BINARY), "replay", f"--dir={cluster.directory}", "--json", *load]
        # As in the simulator, the load starts shortly before the 60 s idle timers expire.
        return dict(json.loads(subprocess.check_output([*command, "--start-delay=50"])))


def run_simulation(options: argparse.Namespace, load: list[str], directory: Path) -> JsonObject:
    """Return a report with the fields of `replay`."""
    timeline_path = directory / "timeline.csv"
    arguments = [f"--nodes={options.nodes}", f"--disks-per-node={options.disks_per_node}"]
    arguments += [f"--policy={options.policy}", f"--timeline={timeline_path}", "--json"]
    arguments += [f"--set={key}={value}" for key, value in SETTINGS.items()]
    report = dict(json.loads(run_spindown("simulate", *arguments, *load).stdout))
    # `replay` reads the meters when the load ends.
    report["disk_kwh"] -= report["disk_energy"]["final_reclaim_kwh"]
    report["timeline"] = [
        {"seconds": 3600 * float(row["hours"]), "powered_node_count": int(row["powered_servers"])}
        for row in csv.DictReader(timeline_path.read_text().splitlines())
    ]
    return report


def format_server_counts(report: JsonObject) -> str:
    return ", ".join(
        f"{node_count} at {next(samples)['seconds']:.0f} s"
        for node_count, samples in groupby(report["timeline"], itemgetter("powered_node_count"))
    )


def compare_reports(replayed: JsonObject, simulated: JsonObject) -> bool:
    """Print both reports, and return whether they agree within TOLERANCES."""
    is_within_tolerances = True
    print(f"Powered servers, replay:   {format_server_counts(replayed)}")
    print(f"Powered servers, simulate: {format_server_counts(simulated)}")
    print(f"{'':16}{'replay':>12}{'simulate':>12}{'difference':>12}")
    for field, tolerance in TOLERANCES.items():
        difference = (simulated[field] - replayed[field]) / (replayed[field] or 1)
        print(f"{field:16}{replayed[field]:12.6g}{simulated[field]:12.6g}{difference:+12.1%}")
        if tolerance is not None and abs(difference) > tolerance:
            print(f"{field} differs by more than {tolerance:.0%}", file=sys.stderr)
            is_within_tolerances = False
    return is_within_tolerances


def prepare_load(options: argparse.Namespace, directory: Path) -> list[str]:
    """Return the options of `replay` and `simulate` that select the load."""
    if options.load_cycle:
        return write_load_cycle(directory, options.nodes // 2 * options.disks_per_node)
    hours = options.minutes / 60
    return ["--workload=office-week", f"--start-hour={options.start_hour}", f"--hours={hours}"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--disks-per-node", type=int, default=12)
    parser.add_argument("--policy", default="adaptive")
    parser.add_argument("--start-hour", type=float, default=58, help="default: Wednesday 10:00")
    parser.add_argument("--minutes", type=float, default=10)
    parser.add_argument(
        "--load-cycle",
        action="store_true",
        help="replace office-week with 40 minutes of load that falls and rises again",
    )
    options = parser.parse_args()
    with TemporaryDirectory(prefix="spindown-agreement-") as directory:
        load = prepare_load(options, Path(directory))
        simulated = run_simulation(options, load, Path(directory))
        replayed = run_replay(options, load)
    return 0 if compare_reports(replayed, simulated) else 1


if __name__ == "__main__":
    sys.exit(main())
