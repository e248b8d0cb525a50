"""Measures the slowest requests of checked load while one node of a volume fails."""

import argparse
import json
import time
from urllib.parse import urlsplit
from urllib.request import urlopen

from benchmarks.systems import run_cluster
from benchmarks.tables import format_spread, print_header, print_row
from harness.cluster import Cluster, JsonObject
from harness.faults import inject_fault, interrupt_processes
from harness.load import run_checked_load
from harness.ports import reserve_ports
from harness.waiting import wait_until

ROLES = ("manager", "logger", "home", "manager-and-leaders")
FAULTS = ("kill", "pause", "power-cut")
WARM_UP_SECONDS = 3
ETCD_PORT_OFFSETS = {"etcd1": 20, "etcd2": 22, "etcd3": 24}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES, help="failed nodes")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, help="faults")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each row")
    return parser.parse_args()


def select_node(cluster: Cluster, role: str) -> str:
    """Return a node of the volume after the warm-up. A logger is one that takes the appends."""
    before = cluster.get_nodes()
    time.sleep(WARM_UP_SECONDS)
    after = cluster.get_nodes()
    volume = cluster.get_volume("share")
    if role.startswith("manager"):
        return str(volume["manager"])
    names: set[str] = set(volume[f"{role}s"]) - {volume["manager"]}
    growth = [
        (after[name]["live_log_bytes"] - before[name]["live_log_bytes"], name) for name in names
    ]
    return max(growth)[1]


def list_leaders(cluster: Cluster) -> list[str]:
    """Return the process names of the leading controller and the leading etcd member."""
    base_port = json.loads((cluster.directory / "cluster.json").read_text())["internal_base_port"]
    host, api_port = urlsplit(cluster.get_status()["leader_url"]).netloc.split(":")
    names = [f"controller{int(api_port) - base_port + 1}"]
    for name, offset in ETCD_PORT_OFFSETS.items():
        with urlopen(
            f"http://{host}:{base_port + offset}/v3/maintenance/status", b"{}"
        ) as response:
            status = json.load(response)
        if status["leader"] == status["header"]["member_id"]:
            names.append(name)
    return names


def are_all_disks_spinning(cluster: Cluster) -> bool:
    disks = cluster.run_json("disk", "list")["disks"]
    return all(disk["state"] in ("active", "idle") for disk in disks)


def measure_failover(cluster: Cluster, role: str, fault: str) -> JsonObject:
    wait_until(lambda: are_all_disks_spinning(cluster), "every disk spins")
    with run_checked_load(cluster.get_uri("share"), rate=150) as report:
        node = select_node(cluster, role)
        leaders = list_leaders(cluster) if role == "manager-and-leaders" else []
        # Only a node simulates a power cut.
        with inject_fault(cluster, "pause" if fault == "pause" else "kill", *leaders):
            interrupt_processes(cluster, fault, node)
    return report


def main() -> None:
    arguments = parse_arguments()
    with reserve_ports() as port, run_cluster(
        port,
        {"node.cache_size": 0},
        nodes=8,
        disks_per_node=2,
        policy="always-on",
        allow_local_users=True,
    ) as cluster:
        cluster.create_volume("share", "1G", "--preallocate")
        print_header(["Failed node", "Fault", "Slowest read, ms", "Slowest write, ms"])
        for role in arguments.roles:
            for fault in arguments.faults:
                reports = [measure_failover(cluster, role, fault) for _ in range(arguments.repeats)]
                fields = ("read_max_ms", "write_max_ms")
                spreads = [format_spread([report[field] for report in reports]) for field in fields]
                print_row([role, fault, *spreads])


if __name__ == "__main__":
    main()
