"""Measures the rebuild of a large redirect map, and the recovery from a cluster's power cut."""

import argparse
import re
import time
from pathlib import Path

from benchmarks.scale import create_volumes, measure_seconds
from benchmarks.systems import run_cluster
from benchmarks.tables import print_header, print_row
from harness.cluster import Cluster
from harness.commands import BINARY, run_program
from harness.faults import cut_cluster_power
from harness.load import run_checked_load

SECTOR_SIZE = 512
VERIFIED_RECORD_COUNT = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("scenario", choices=["map", "power-cut"])
    parser.add_argument("--loggers", type=int, default=300, help="map: nodes with log records")
    parser.add_argument("--ranges", type=int, default=1_000_000, help="map: entries")
    parser.add_argument("--nodes", type=int, default=24, help="power-cut: nodes")
    parser.add_argument("--repeats", type=int, default=3, help="runs")
    parser.add_argument("--base-port", type=int, default=14000, help="first of the used ports")
    return parser.parse_args()


def list_recoveries(cluster: Cluster) -> list[tuple[int, float]]:
    """Return the range count and the seconds of each recovery that a manager has logged."""
    pattern = r"recovered (\d+) ranges for epoch \d+ in ([\d.]+) s"
    logs = "".join(cluster.read_logs().values())
    return [(int(count), float(seconds)) for count, seconds in re.findall(pattern, logs)]


def count_spin_ups(cluster: Cluster, names: list[str]) -> int:
    nodes = cluster.get_nodes()
    return sum(disk["spin_up_count"] for name in names for disk in nodes[name]["disks"])


def measure_map_rebuild(cluster: Cluster, arguments: argparse.Namespace) -> list[float]:
    cluster.create_volume("share", "16G", "--preallocate")
    cluster.run("volume", "sleep", "share")
    volume = cluster.get_volume("share")
    other_nodes = sorted(cluster.get_nodes().keys() - {volume["manager"], *volume["homes"]})
    logger_ids = [int(name[1:]) for name in other_nodes[: arguments.loggers]]
    command_line = Path("/proc", str(cluster.get_process_id("n01")), "cmdline").read_text()
    etcd_url = re.findall(r"--etcd.(http://[\d.:]+)", command_line)[0]
    loader = BINARY.parent / "benchmarks/log_loader/log_loader"

    connection = cluster.connect("share")
    spin_up_count = count_spin_ups(cluster, volume["homes"])
    run_program(loader, etcd_url, volume["id"], arguments.ranges, *logger_ids)
    cluster.kill_process(volume["manager"])
    outage_seconds = measure_seconds(lambda: connection.pread(SECTOR_SIZE, 0))
    spin_up_count = count_spin_ups(cluster, volume["homes"]) - spin_up_count
    for number in range(0, arguments.ranges, arguments.ranges // VERIFIED_RECORD_COUNT):
        assert int(connection.pread(SECTOR_SIZE, 2 * number * SECTOR_SIZE)) == number
    return [len(logger_ids), *max(list_recoveries(cluster)), outage_seconds, spin_up_count]


def measure_power_cut(cluster: Cluster, arguments: argparse.Namespace) -> list[float]:
    names = [f"v{index}" for index in range(4 * arguments.nodes)]
    create_volumes(cluster, len(names))
    uris = map(cluster.get_uri, names)
    load_arguments = ["--clients=2", "--region-size=1M"]
    with run_checked_load(*uris, rate=2000, arguments=load_arguments, allows_errors=True):
        time.sleep(20)
        cut_cluster_power(cluster)
        start_time = time.monotonic()
        cluster.start()
        for name in names:
            cluster.connect(name)  # The handshake waits for the volume's manager.
        seconds = time.monotonic() - start_time
    range_counts, durations = zip(*list_recoveries(cluster))
    return [len(names), sum(range_counts), max(durations), seconds]


def main() -> None:
    arguments = parse_arguments()
    options: dict[str, object]
    if arguments.scenario == "map":
        titles = ["Loggers", "Ranges", "Rebuild, s", "Kill to first read, s", "Home spin-ups"]
        options = {"nodes": arguments.loggers + 3, "disks_per_node": 1, "policy": "offload"}
        measure_scenario = measure_map_rebuild
    else:
        titles = ["Volumes", "Ranges", "Slowest manager, s", "`cluster up` to last volume, s"]
        options = {"nodes": arguments.nodes, "disks_per_node": 12}
        measure_scenario = measure_power_cut
    print_header(titles)
    for _ in range(arguments.repeats):
        with run_cluster(
            arguments.base_port, {}, BINARY, allow_local_users=True, **options
        ) as cluster:
            print_row(measure_scenario(cluster, arguments))


if __name__ == "__main__":
    main()
