"""Measures `power shed 30%` on real processes under checked load."""

import argparse
import time

from benchmarks.scale import create_volumes, measure_seconds
from benchmarks.systems import run_cluster
from benchmarks.tables import print_header, print_row
from harness.cluster import Cluster
from harness.faults import list_running_nodes
from harness.load import run_checked_load

# A third of the reference server: 4 disks, 1 TB of volumes and 50 requests/s.
DISKS_PER_NODE = 4
REQUEST_RATE_PER_NODE = 50
LOAD_SECONDS = 15  # Before and after the shed.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--nodes", type=int, nargs="+", default=[20, 100], help="sizes")
    parser.add_argument("--policies", nargs="+", default=["adaptive", "always-on"], help="policies")
    parser.add_argument("--base-port", type=int, default=14000, help="first of the used ports")
    return parser.parse_args()


def measure_shed(cluster: Cluster, node_count: int) -> list[str | float]:
    create_volumes(cluster, node_count)
    uris = [cluster.get_uri(f"v{index}") for index in range(node_count)]
    rate = REQUEST_RATE_PER_NODE * node_count
    with run_checked_load(*uris, rate=rate, arguments=["--clients=4"]) as report:
        time.sleep(LOAD_SECONDS)
        initial_count = len(list_running_nodes(cluster))
        seconds = measure_seconds(lambda: cluster.run("power", "shed", "30%"))
        counts = f"{initial_count} to {len(list_running_nodes(cluster))}"
        time.sleep(LOAD_SECONDS)
    request_count = report["read_count"] + report["write_count"]
    return [counts, seconds, request_count, report["read_max_ms"], report["write_max_ms"]]


def main() -> None:
    arguments = parse_arguments()
    latency_titles = ["Slowest read, ms", "Slowest write, ms"]
    print_header(["Nodes", "Policy", "Node processes", "Shed, s", "Requests", *latency_titles])
    for node_count in arguments.nodes:
        for policy in arguments.policies:
            with run_cluster(
                arguments.base_port,
                {},
                nodes=node_count,
                disks_per_node=DISKS_PER_NODE,
                policy=policy,
            ) as cluster:
                print_row([node_count, policy, *measure_shed(cluster, node_count)])


if __name__ == "__main__":
    main()
