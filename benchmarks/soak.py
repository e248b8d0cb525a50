"""Samples memory, file descriptors and etcd's database under a sustained, verified load."""

import argparse

from benchmarks.clients import start_block_load
from benchmarks.processes import count_descriptors, get_resident_mib
from benchmarks.scenarios import FINAL_VERIFICATION, INITIAL_FILL, Load
from benchmarks.systems import run_cluster
from benchmarks.tables import print_header, print_row
from harness.cluster import KIB, Cluster
from harness.ports import reserve_ports

# Caches and logs of these sizes fill before the first sample.
SETTINGS = {"node.cache_size": "16M", "disk.log_capacity": "1G"}
LOAD = Load(write_share=0.6, queue_depth=1)
VOLUME_COUNT = 8
VOLUME_SIZE = "128M"
SAMPLE_COUNT = 20
PID_FILE_PATTERNS = {
    "Nodes": "n[0-9]*.pid",
    "Gateways": "gateway*.pid",
    "Controllers": "controller*.pid",
    "BMC": "bmc.pid",
    "etcd": "etcd*.pid",
}


def measure_resources(cluster: Cluster) -> dict[str, float]:
    figures = {
        f"{role}, MiB": get_resident_mib(
            int(path.read_text()) for path in cluster.directory.rglob(pattern)
        )
        for role, pattern in PID_FILE_PATTERNS.items()
    }
    figures["Descriptors"] = count_descriptors(cluster.list_process_ids())
    database_paths = cluster.directory.rglob("member/snap/db")
    figures["etcd database, KiB"] = max(path.stat().st_size for path in database_paths) / KIB
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=60, help="duration (default: 60)")
    interval_minutes = parser.parse_args().minutes / SAMPLE_COUNT

    with reserve_ports() as port, run_cluster(
        port, SETTINGS, nodes=4, disks_per_node=2, disk_profile="passthrough"
    ) as cluster:
        uris = [cluster.create_volume(f"v{index}", VOLUME_SIZE) for index in range(VOLUME_COUNT)]
        with start_block_load(uris) as run_load:
            run_load(INITIAL_FILL, 0)
            print_header(["Minute", "Requests/s", *measure_resources(cluster)])
            for sample_number in range(1, SAMPLE_COUNT + 1):
                rate = run_load(LOAD, 60 * interval_minutes)["requests_per_second"]
                resources = measure_resources(cluster).values()
                print_row([sample_number * interval_minutes, rate, *resources])
            run_load(FINAL_VERIFICATION, 0)


if __name__ == "__main__":
    main()
