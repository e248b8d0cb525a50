"""Measures the load on etcd, and the needless failovers, of a cluster with thousands of volumes.

The phases create the volumes, attach a client to each at once, idle, write, kill the node with the
most managers, take snapshots, kill the leader, and restart the cluster. Every read is verified.
"""

import argparse
import json
import random
import re
import signal
import ssl
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import datetime
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import urlopen

from benchmarks import attached_clients
from benchmarks.attached_clients import BLOCK_SIZE, ClientOperation, ClientPool, OperationResult
from benchmarks.failover import ETCD_PORT_OFFSETS
from benchmarks.processes import get_cpu_seconds
from benchmarks.systems import run_cluster
from benchmarks.tables import print_header, print_row
from harness.api import ApiClient, get_leader_process_name
from harness.cluster import Cluster
from harness.commands import BINARY
from harness.ports import reserve_ports
from harness.waiting import wait_until

DISKS_PER_NODE = 12
RACK_COUNT = 3
VOLUME_SIZE = 4 << 30
CONCURRENT_CREATION_COUNT = 128
PHASE_TIMEOUT_SECONDS = 120
SNAPSHOT_COMPLETION_SECONDS = 10
SECONDS_PER_DAY = 86400
COUNTED_EVENTS = ("manager_failover", "manager_handover", "link_failed", "node_failed")
# The name of the PID files, by the role's title.
PROCESS_PATTERNS = {
    "etcd": "etcd[0-9]",
    "Nodes": "n[0-9]*",
    "Gateways": "gateway*",
    "Controllers": "controller*",
}
COLUMNS = (
    "Phase",
    "Operations",
    "Failed",
    "50%, s",
    "90%, s",
    "All, s",
    "etcd requests",
    *(f"{role} CPU, s" for role in PROCESS_PATTERNS),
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
    parser.add_argument(
        "--write-intervals",
        type=float,
        nargs=2,
        default=(10, 10),
        metavar=("MIN", "MAX"),
        help="each client draws its seconds between writes from this range",
    )
    return parser.parse_args()


class MetadataLoadBenchmark:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace, pool: ClientPool) -> None:
        self.cluster = cluster
        self.arguments = arguments
        self.pool = pool
        self.api = ApiClient(cluster)
        self.attached_indexes: set[int] = set()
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

    def count_etcd_requests(self) -> int:
        request_count = 0.0
        for url in self.etcd_urls:
            with urlopen(f"{url}/metrics", context=self.etcd_tls) as response:
                metrics = response.read().decode()
            pattern = r'^grpc_server_started_total\{.*etcdserverpb\.KV".* (\S+)$'
            request_count += sum(map(float, re.findall(pattern, metrics, re.MULTILINE)))
        return round(request_count)

    def read_counters(self) -> list[Counter[object]]:
        """Return the cumulative values of the columns from "etcd requests", by their source."""
        etcd_process_id = self.cluster.get_process_id("etcd1")
        counters: list[Counter[object]] = [Counter({etcd_process_id: self.count_etcd_requests()})]
        pid_paths = [
            path
            for pattern in ("*/*.pid", "*/*/*.pid")
            for path in self.cluster.directory.glob(pattern)
        ]
        for pattern in PROCESS_PATTERNS.values():
            counters.append(Counter())
            for path in filter(lambda path: path.match(f"{pattern}.pid"), pid_paths):
                with suppress(OSError, ValueError):  # The process has exited.
                    process_id = int(path.read_text())
                    counters[-1][process_id] = round(1000 * get_cpu_seconds([process_id]))
        event_counts: Counter[str] = Counter()
        for path in self.cluster.directory.glob("logs/controller*.log*"):
            event_counts.update(re.findall(r"^\S+ info (\w+) ", path.read_text(), re.MULTILINE))
        return counters + [Counter({event: event_counts[event]}) for event in COUNTED_EVENTS]

    def run_phase(
        self,
        name: str,
        run_operations: Callable[[], list[OperationResult]],
        prepare: Callable[[], None] = lambda: None,
    ) -> None:
        """Call prepare, time run_operations, and print a row."""
        start_counters = self.read_counters()
        prepare()
        start_time = time.monotonic()
        results = run_operations()
        failed_indexes = {result.index for result in results if result.has_failed}
        self.attached_indexes -= failed_indexes
        seconds = sorted(result.end_time - start_time for result in results) or [0.0]
        percentiles = [seconds[len(seconds) // 2], seconds[len(seconds) * 9 // 10], seconds[-1]]
        counts: list[float] = [
            (end - start).total() for start, end in zip(start_counters, self.read_counters())
        ]
        for index in range(1, 1 + len(PROCESS_PATTERNS)):
            counts[index] /= 1000
        print_row([name, len(results), len(failed_indexes), *percentiles, *counts])

    def run_client_phase(
        self,
        name: str,
        operation: ClientOperation,
        indexes: Iterable[int],
        killed_process: str | None = None,
    ) -> None:
        def kill_process() -> None:
            if killed_process:
                self.cluster.send_signal(killed_process, signal.SIGKILL)

        timeout_seconds = self.arguments.seconds + PHASE_TIMEOUT_SECONDS
        run_operations = partial(self.pool.run_operation, operation, indexes, timeout_seconds)
        self.run_phase(name, run_operations, kill_process)

    def run_single_phase(
        self, name: str, operation: Callable[[], None], prepare: Callable[[], None] = lambda: None
    ) -> None:
        def run_operation() -> list[OperationResult]:
            operation()
            return [OperationResult(0, time.monotonic())]

        self.run_phase(name, run_operation, prepare)

    def create_volume(self, index: int) -> OperationResult:
        body = {"name": f"v{index}", "size_bytes": VOLUME_SIZE, "wait_until_awake": False}
        response = self.api.send_request("POST", "/v1/volumes", body)
        return OperationResult(index, time.monotonic(), response.status not in (200, 201))

    def create_volumes(self) -> None:
        indexes = range(self.arguments.volumes)
        with ThreadPoolExecutor(CONCURRENT_CREATION_COUNT) as threads:
            self.run_phase("Create", lambda: list(threads.map(self.create_volume, indexes)))

    def run_idle_phase(self, name: str) -> None:
        self.run_single_phase(name, partial(time.sleep, self.arguments.seconds))

    def attach_clients(self) -> None:
        offset = BLOCK_SIZE * random.randrange(VOLUME_SIZE // BLOCK_SIZE)
        attach = partial(
            attached_clients.attach_and_write,
            self.cluster.base_port,
            self.arguments.gateways,
            offset,
        )
        self.attached_indexes = set(range(self.arguments.volumes))
        self.run_client_phase("Attach, read and write", attach, self.attached_indexes)

    def run_load_phase(self, name: str, killed_process: str | None = None) -> None:
        load = partial(
            attached_clients.run_load, self.arguments.seconds, self.arguments.write_intervals
        )
        self.run_client_phase(name, load, self.attached_indexes, killed_process)

    def kill_busiest_node(self) -> None:
        volumes = self.cluster.run_json("volume", "list")["volumes"]
        managers = {int(volume["name"][1:]): volume["manager"] for volume in volumes}
        ((node, _),) = Counter(managers.values()).most_common(1)
        indexes = [index for index in self.attached_indexes if managers[index] == node]
        self.run_client_phase("Node killed", attached_clients.overwrite_block, indexes, node)

    def take_scheduled_snapshots(self) -> list[OperationResult]:
        """Make a snapshot of every volume due at once. A volume without one has failed."""
        due_time = int(time.time()) + 2
        offset = f"--offset={due_time % SECONDS_PER_DAY}s"
        self.cluster.run(
            "schedule", "set", "daily", "--every=1d", "--keep=1", "--spread=0s", offset
        )
        time.sleep(max(0, due_time + 1 - time.time()))
        wait_until(
            lambda: not self.cluster.run_json("schedule", "list")["delay_seconds"],
            "every snapshot has started",
            timeout_seconds=self.arguments.volumes,
            poll_interval_seconds=1,
        )
        time.sleep(SNAPSHOT_COMPLETION_SECONDS)
        clock_offset = time.monotonic() - time.time()
        end_times = {
            snapshot["volume"]: datetime.fromisoformat(snapshot["creation_time"]).timestamp()
            for snapshot in self.cluster.run_json("snapshot", "list")["snapshots"]
        }
        return [
            OperationResult(
                index,
                clock_offset + end_times.get(f"v{index}", due_time),
                has_failed=f"v{index}" not in end_times,
            )
            for index in range(self.arguments.volumes)
        ]

    def restart_cluster(self) -> None:
        self.pool.run_operation(
            attached_clients.detach_client, self.attached_indexes, PHASE_TIMEOUT_SECONDS
        )
        self.run_single_phase("Cold start", self.cluster.start, prepare=self.cluster.stop)

    def run_phases(self) -> None:
        print_header(COLUMNS)
        self.create_volumes()
        self.run_idle_phase("No client")
        self.attach_clients()
        self.run_load_phase("All write")
        self.kill_busiest_node()
        self.run_load_phase("All write after that")
        self.run_phase("First snapshots, by a schedule", self.take_scheduled_snapshots)
        self.run_load_phase("Leader killed; all write", get_leader_process_name(self.cluster))
        self.restart_cluster()


def main() -> None:
    arguments = parse_arguments()
    with reserve_ports() as port, run_cluster(
        port,
        {},
        arguments.binary,
        nodes=arguments.nodes,
        disks_per_node=DISKS_PER_NODE,
        racks=RACK_COUNT,
        gateways=arguments.gateways,
    ) as cluster, closing(ClientPool(arguments.volumes)) as pool:
        MetadataLoadBenchmark(cluster, arguments, pool).run_phases()


if __name__ == "__main__":
    main()
