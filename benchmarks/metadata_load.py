"""Measures the load on etcd, and the needless failovers, of a cluster with thousands of volumes.

The phases create the volumes, attach a client to each at once, idle, write, and kill the node with
the most managers and then the leader. Every read is verified.
"""

import argparse
import asyncio
import json
import re
import resource
import signal
import ssl
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import urlopen

from benchmarks.attached_clients import CLIENT_ERRORS, AttachedClient, attach_client
from benchmarks.failover import ETCD_PORT_OFFSETS
from benchmarks.processes import get_cpu_seconds
from benchmarks.systems import run_cluster
from benchmarks.tables import print_header, print_row
from harness.api import ApiClient, get_leader_process_name
from harness.cluster import Cluster
from harness.commands import BINARY
from harness.ports import reserve_ports

DISKS_PER_NODE = 12
RACK_COUNT = 3
VOLUME_SIZE = 10 << 30
CONCURRENT_CREATION_COUNT = 128
WRITE_INTERVAL_SECONDS = 10
PHASE_TIMEOUT_SECONDS = 120
COUNTED_EVENTS = ("manager_failover", "manager_handover", "link_failed", "node_failed")
COLUMNS = (
    "Phase",
    "Operations",
    "Failed",
    "50%, s",
    "90%, s",
    "All, s",
    "etcd requests",
    "etcd CPU, s",
    "Failovers",
    "Handovers",
    "Broken links",
    "Failed nodes",
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--binary", type=Path, default=BINARY, help="spindown under test")
    parser.add_argument("--nodes", type=int, default=24, help="storage servers")
    parser.add_argument("--gateways", type=int, default=4, help="share the clients equally")
    parser.add_argument("--volumes", type=int, default=2400, help="each gets one client")
    parser.add_argument("--seconds", type=float, default=30, help="of each steady phase")
    return parser.parse_args()


class MetadataLoadBenchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.api = ApiClient(cluster)
        self.clients: dict[int, AttachedClient] = {}
        self.etcd_process_ids = [cluster.get_process_id(name) for name in ETCD_PORT_OFFSETS]
        base_port = json.loads((cluster.directory / "cluster.json").read_text())[
            "internal_base_port"
        ]
        host = urlsplit(self.api.url).hostname
        self.etcd_urls = [
            f"https://{host}:{base_port + offset}" for offset in ETCD_PORT_OFFSETS.values()
        ]
        credentials = next(cluster.credentials_directory.glob("hosts/private-etcd*"))
        self.etcd_tls = ssl.create_default_context(cafile=credentials / "ca-cert.pem")
        self.etcd_tls.check_hostname = False
        self.etcd_tls.load_cert_chain(
            credentials / "member-cert.pem", credentials / "member-key.pem"
        )

    def count_etcd_requests(self) -> float:
        request_count = 0.0
        for url in self.etcd_urls:
            with urlopen(f"{url}/metrics", context=self.etcd_tls) as response:
                metrics = response.read().decode()
            pattern = r'^grpc_server_started_total\{.*etcdserverpb\.KV".* (\S+)$'
            request_count += sum(map(float, re.findall(pattern, metrics, re.MULTILINE)))
        return request_count

    def read_counters(self) -> list[float]:
        """Return the cumulative values of the columns from "etcd requests"."""
        event_counts: Counter[str] = Counter()
        for path in self.cluster.directory.glob("logs/controller*.log*"):
            event_counts.update(re.findall(r"^\S+ info (\w+) ", path.read_text(), re.MULTILINE))
        return [
            self.count_etcd_requests(),
            get_cpu_seconds(self.etcd_process_ids),
            *(event_counts[event] for event in COUNTED_EVENTS),
        ]

    async def run_phase(
        self,
        name: str,
        operation: Callable[[int], Awaitable[object]],
        indexes: Iterable[int],
        killed_process: str | None = None,
        timeout_seconds: float | None = PHASE_TIMEOUT_SECONDS,
    ) -> None:
        """Run operation for all indexes at once, and print a row. A failure detaches its client."""
        start_counters = self.read_counters()
        start_time = time.monotonic()
        if killed_process:
            self.cluster.send_signal(killed_process, signal.SIGKILL)
        failed_indexes = []

        async def measure_operation(index: int) -> float:
            try:
                await asyncio.wait_for(operation(index), timeout_seconds)
            except CLIENT_ERRORS:
                failed_indexes.append(index)
                if client := self.clients.pop(index, None):
                    client.writer.close()
            return time.monotonic() - start_time

        seconds = sorted(await asyncio.gather(*map(measure_operation, list(indexes)))) or [0.0]
        percentiles = [seconds[len(seconds) // 2], seconds[len(seconds) * 9 // 10], seconds[-1]]
        counts = [end - start for start, end in zip(start_counters, self.read_counters())]
        print_row([name, len(seconds), len(failed_indexes), *percentiles, *counts])

    def create_volume(self, index: int) -> None:
        body = {"name": f"v{index}", "size_bytes": VOLUME_SIZE, "wait_until_awake": False}
        response = self.api.send_request("POST", "/v1/volumes", body)
        if response.status not in (200, 201):
            raise OSError(f"cannot create volume v{index}: {response.text}")

    async def attach_and_write(self, index: int) -> None:
        port = self.cluster.base_port + index % self.arguments.gateways
        self.clients[index] = await attach_client(port, f"v{index}")
        await self.overwrite_block(index)

    async def overwrite_block(self, index: int) -> None:
        await self.clients[index].verify_and_overwrite_block()

    async def run_load(self, index: int) -> None:
        await self.clients[index].run_load(self.arguments.seconds, WRITE_INTERVAL_SECONDS)

    async def run_idle_phase(self, name: str) -> None:
        await self.run_phase(name, lambda _: asyncio.sleep(self.arguments.seconds), [0])

    async def run_phases(self) -> None:
        print_header(COLUMNS)
        indexes = range(self.arguments.volumes)
        with ThreadPoolExecutor(CONCURRENT_CREATION_COUNT) as pool:
            await self.run_phase(
                "Create",
                lambda index: asyncio.wrap_future(pool.submit(self.create_volume, index)),
                indexes,
                timeout_seconds=None,  # Each request has its own, which excludes the pool's queue.
            )
        await self.run_idle_phase("No client")
        await self.run_phase("Attach, read and write", self.attach_and_write, indexes)
        await self.run_phase("All write", self.run_load, self.clients)

        volumes = self.cluster.run_json("volume", "list")["volumes"]
        managers = {int(volume["name"][1:]): volume["manager"] for volume in volumes}
        ((node, _),) = Counter(managers.values()).most_common(1)
        managed_indexes = [index for index in self.clients if managers[index] == node]
        await self.run_phase("Node killed", self.overwrite_block, managed_indexes, node)
        await self.run_phase("All write after that", self.run_load, self.clients)
        leader = get_leader_process_name(self.cluster)
        await self.run_phase("Leader killed; all write", self.run_load, self.clients, leader)


def main() -> None:
    arguments = parse_arguments()
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    with reserve_ports() as port, run_cluster(
        port,
        {},
        arguments.binary,
        nodes=arguments.nodes,
        disks_per_node=DISKS_PER_NODE,
        racks=RACK_COUNT,
        gateways=arguments.gateways,
    ) as cluster:
        asyncio.run(MetadataLoadBenchmark(cluster, arguments).run_phases())


if __name__ == "__main__":
    main()
