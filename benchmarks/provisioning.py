"""Times the commands that a platform driver needs, with few and with many volumes."""

import argparse
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.systems import run_cluster
from benchmarks.tables import print_header, print_row
from harness.api import ApiClient
from harness.cluster import MIB, Cluster
from harness.commands import BINARY
from harness.ports import reserve_ports

CONCURRENT_CREATION_COUNT = 128
TENANT_SIZE = 10  # Volumes with one label.
REPETITION_COUNT = 5
# In the order of their execution. `{0}` is unique in each repetition.
COMMANDS = {
    "create": "volume create a{0} --size=1M --no-wait --label=tenant=new --idempotency-key={0}",
    "create again": "volume create a{0} --size=1M --no-wait --idempotency-key={0}",
    "label": "volume label a{0} tier=gold",
    "list by label": "volume list --label=tenant=0",
    "rename": "volume rename a{0} b{0}",
    "snapshot": "snapshot create b{0}@base",
    "clone": "volume clone b{0}@base c{0} --idempotency-key={0}",
    "snapshot of the clone": "snapshot create c{0}@first --wait=600",
    "set replicas": "volume set-replicas b{0} 3",
    "latency of a volume": "volume latency v1 --from=24h",
    "slowest volumes": "volume latency",
    "energy by label": "power report --by-label=tenant",
    "permit thin volumes": "config set policy.overcommit_ratio=2",
    "create thin": "volume create t{0} --size=16G",
}
# Only the first one is reserved in advance.
WRITTEN_CHUNK_COUNT = 4
CHUNK_SIZE = 64 * MIB


def create_volumes(cluster: Cluster, indexes: range) -> None:
    api = ApiClient(cluster)

    def create_volume(index: int) -> None:
        body = {
            "name": f"v{index}",
            "size_bytes": MIB,
            "wait_until_awake": False,
            "labels": {"tenant": str(index // TENANT_SIZE)},
        }
        response = api.send_request("POST", "/v1/volumes", body)
        assert response.status == 200, response.text

    with ThreadPoolExecutor(CONCURRENT_CREATION_COUNT) as executor:
        list(executor.map(create_volume, indexes))


def run_command(cluster: Cluster, command: str, suffix: str) -> None:
    cluster.run(*command.format(suffix).split())


def write_new_chunks(cluster: Cluster, suffix: str) -> None:
    connection = cluster.connect(f"t{suffix}")
    for index in range(WRITTEN_CHUNK_COUNT):
        connection.pwrite(b"x" * 512, index * CHUNK_SIZE)
    connection.shutdown()


def time_operations(cluster: Cluster, volume_count: int) -> None:
    api = ApiClient(cluster)

    def scrape_metrics(_suffix: str) -> None:
        assert api.send_request("GET", "/metrics").status == 200

    operations: dict[str, Callable[[str], None]] = {
        **{title: partial(run_command, cluster, command) for title, command in COMMANDS.items()},
        f"connect, and write to {WRITTEN_CHUNK_COUNT} chunks": partial(write_new_chunks, cluster),
        "scrape": scrape_metrics,
    }
    for title, run_operation in operations.items():
        durations_ms = []
        for repetition in range(REPETITION_COUNT):
            start_time = time.monotonic()
            run_operation(f"{volume_count}-{repetition}")
            durations_ms.append(1000 * (time.monotonic() - start_time))
        print_row([str(volume_count), title, statistics.median(durations_ms), max(durations_ms)])
    cluster.run("config", "set", "policy.overcommit_ratio=1")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=BINARY, help="spindown under test")
    parser.add_argument("--nodes", type=int, default=6, help="storage servers")
    parser.add_argument("--volumes", type=int, nargs="+", default=[10, 30000], help="ascending")
    arguments = parser.parse_args()
    options = {"nodes": arguments.nodes, "disks_per_node": 12, "disk_profile": "passthrough"}
    with reserve_ports() as port, run_cluster(port, {}, arguments.binary, **options) as cluster:
        print_header(["Volumes", "Command", "Median, ms", "Slowest, ms"])
        for previous_count, count in zip([0, *arguments.volumes], arguments.volumes):
            create_volumes(cluster, range(previous_count, count))
            time_operations(cluster, count)


if __name__ == "__main__":
    main()
