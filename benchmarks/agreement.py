"""Compares the same load on real processes (`replay`) and on virtual time (`simulate`)."""

import argparse
import json
import subprocess
import sys

from benchmarks.systems import run_cluster
from harness.cluster import JsonObject
from harness.commands import BINARY, run_spindown
from harness.ports import reserve_ports

# The largest relative difference from the real processes. None: only reported.
TOLERANCES = {
    "read_count": 0,
    "write_count": 0,
    "disk_kwh": 0.05,
    "read_p99_ms": 0.25,
    "read_p999_ms": None,
    "write_p99_ms": None,
    "spin_up_count": None,
}
# Small disks bound the host space that migrations fill. A default run needs about 20 GB in TMPDIR.
SETTINGS = {"node.cache_size": "256M", "disk.capacity": "64G"}


def run_replay(node_count: int, policy: str, load: list[str]) -> JsonObject:
    with (
        reserve_ports() as port,
        run_cluster(port, SETTINGS, nodes=node_count, disks_per_node=12, policy=policy) as cluster,
    ):
        command = [str(BINARY), "replay", f"--dir={cluster.directory}", "--json", *load]
        # As in the simulator, the load starts shortly before the 60 s idle timers expire.
        return dict(json.loads(subprocess.check_output([*command, "--start-delay=50"])))


def run_simulation(node_count: int, policy: str, load: list[str]) -> JsonObject:
    options = [f"--nodes={node_count}", f"--policy={policy}", "--json"]
    options += [f"--set={key}={value}" for key, value in SETTINGS.items()]
    report = dict(json.loads(run_spindown("simulate", *options, *load).stdout))
    # `replay` reads the meters when the load ends.
    report["disk_kwh"] -= report["disk_energy"]["final_reclaim_kwh"]
    return report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--policy", default="adaptive")
    parser.add_argument("--start-hour", type=float, default=58, help="default: Wednesday 10:00")
    parser.add_argument("--minutes", type=float, default=10)
    options = parser.parse_args()
    load = [
        "--workload=office-week",
        f"--start-hour={options.start_hour}",
        f"--hours={options.minutes / 60}",
    ]
    simulated = run_simulation(options.nodes, options.policy, load)
    replayed = run_replay(options.nodes, options.policy, load)

    exit_code = 0
    print(f"{'':16}{'replay':>12}{'simulate':>12}{'difference':>12}")
    for field, tolerance in TOLERANCES.items():
        difference = (simulated[field] - replayed[field]) / (replayed[field] or 1)
        print(f"{field:16}{replayed[field]:12.6g}{simulated[field]:12.6g}{difference:+12.1%}")
        if tolerance is not None and abs(difference) > tolerance:
            print(f"{field} differs by more than {tolerance:.0%}", file=sys.stderr)
            exit_code = 1
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
