"""Measures the start time and the idle cost of large clusters on one host."""

import argparse
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from benchmarks.processes import get_cpu_seconds, get_resident_mib
from benchmarks.systems import run_cluster
from benchmarks.tables import print_header, print_row
from harness.cluster import Cluster

# The reference server: 12 disks, and 4 TB in 4 volumes.
DISKS_PER_NODE = 12
VOLUMES_PER_NODE = 4
VOLUME_SIZE = "932G"
CONCURRENT_COMMAND_COUNT = 32
STATUS_SAMPLE_COUNT = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--nodes", type=int, nargs="+", default=[100, 600], help="sizes")
    parser.add_argument("--seconds", type=float, default=20, help="measured idle time")
    parser.add_argument("--policy", default="adaptive", help="power policy")
    parser.add_argument("--base-port", type=int, default=11000, help="first of the used ports")
    return parser.parse_args()


def measure_seconds(operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    operation()
    return time.monotonic() - start_time


def create_volumes(cluster: Cluster, count: int) -> None:
    with ThreadPoolExecutor(CONCURRENT_COMMAND_COUNT) as pool:
        list(pool.map(lambda index: cluster.create_volume(f"v{index}", VOLUME_SIZE), range(count)))


def measure_idle_cost(cluster: Cluster, seconds: float) -> dict[str, float]:
    process_ids = {
        role: [int(path.read_text()) for path in cluster.directory.rglob(f"{role}*.pid")]
        for role in ("controller", "etcd", "bmc")
    }
    node_process_ids = [node["pid"] for node in cluster.get_nodes().values() if node["pid"]]
    start_seconds = {pid: get_cpu_seconds([pid]) for pid in cluster.list_process_ids()}
    time.sleep(seconds)
    cpu_percent = {
        pid: 100 * (get_cpu_seconds([pid]) - start) / seconds
        for pid, start in start_seconds.items()
    }
    figures = {
        "running nodes": len(node_process_ids),
        "mean node CPU, %": statistics.mean(cpu_percent[pid] for pid in node_process_ids),
        "highest node CPU, %": max(cpu_percent[pid] for pid in node_process_ids),
        "highest node memory, MiB": max(get_resident_mib([pid]) for pid in node_process_ids),
    }
    for role, role_process_ids in process_ids.items():
        figures[f"{role} CPU, %"] = sum(cpu_percent[pid] for pid in role_process_ids)
        figures[f"{role} memory, MiB"] = get_resident_mib(role_process_ids)
    return figures


def measure_cluster(node_count: int, arguments: argparse.Namespace) -> dict[str, float]:
    start_time = time.monotonic()
    with run_cluster(
        arguments.base_port,
        {},
        nodes=node_count,
        disks_per_node=DISKS_PER_NODE,
        policy=arguments.policy,
    ) as cluster:
        figures = {"first `cluster up`, s": time.monotonic() - start_time}
        figures["creating the volumes, s"] = measure_seconds(
            lambda: create_volumes(cluster, VOLUMES_PER_NODE * node_count)
        )
        figures["`cluster down`, s"] = measure_seconds(cluster.stop)
        figures["`cluster up` with volumes, s"] = measure_seconds(cluster.start)
        figures["slowest `status`, s"] = max(
            measure_seconds(lambda: cluster.run("status")) for _ in range(STATUS_SAMPLE_COUNT)
        )
        return figures | measure_idle_cost(cluster, arguments.seconds)


def main() -> None:
    arguments = parse_arguments()
    columns = [measure_cluster(node_count, arguments) for node_count in arguments.nodes]
    print_header(["Nodes", *map(str, arguments.nodes)])
    for name in columns[0]:
        print_row([name, *(column[name] for column in columns)])


if __name__ == "__main__":
    main()
