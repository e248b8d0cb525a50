"""Runs one host's part of a cluster that spans several hosts. Start it on each of them."""

import argparse
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

from benchmarks.clients import start_block_load
from benchmarks.scenarios import Load
from harness.cluster import KIB, Cluster
from harness.commands import BINARY, run_spindown
from harness.waiting import wait_until

PORTS = {"controller": 7001, "bmc": 7003, "etcd": 7379, "node": 8000, "gateway": 10809}
API_PORT = 7443
CLIENT_NAME = "benchmark"
VOLUMES_PER_HOST = 16
VOLUME_SIZE = "4M"
READS = Load(write_share=0, queue_depth=16)
WRITES = Load(write_share=1, queue_depth=8)
LOAD_SECONDS = 10
ROUND_COUNT = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", required=True, help="IP address of this host")
    parser.add_argument("--control", required=True, help="host of etcd and the controller")
    parser.add_argument("--hosts", required=True, nargs="+", help="hosts of the nodes")
    parser.add_argument("--dir", required=True, type=Path, help="new directory for data and logs")
    parser.add_argument(
        "--credentials",
        required=True,
        type=Path,
        help=f"from `credentials create`, with each host and the client '{CLIENT_NAME}'",
    )
    parser.add_argument("--nodes-per-host", type=int, default=1)
    parser.add_argument("--gateways", type=int, help="hosts that run a gateway (default: all)")
    parser.add_argument("--set", nargs="+", default=[], metavar="KEY=VALUE", help="settings")
    parser.add_argument(
        "--load-at",
        type=float,
        metavar="UNIX_TIME",
        help="saturate this host's gateway from then on, and exit (default: serve until SIGTERM)",
    )
    return parser.parse_args()


class Host:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._directory: Path = options.dir.resolve()
        self._settings = [f"--set={setting}" for setting in options.set]
        self._etcd_address = f"{options.control}:{PORTS['etcd']}"
        self._member_arguments = [f"--etcd=https://{self._etcd_address}", *self._settings]

    def start_daemons(self, cleanups: ExitStack) -> None:
        (self._directory / "bmc").mkdir(parents=True)
        cleanups.callback(self._kill_nodes)
        for role, arguments in self._list_daemons():
            with open(self._directory / f"{role}.log", "w") as log:
                command = self._build_command(role, arguments)
                process = cleanups.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            cleanups.callback(process.kill)

    def measure_throughput(self, start_time: float) -> None:
        node_count: int = len(self._options.hosts) * self._options.nodes_per_host
        wait_until(lambda: self._count_running_nodes() == node_count, "every node has joined")
        uris = [self._create_volume(index) for index in range(VOLUMES_PER_HOST)]
        with start_block_load(uris) as run_load:
            run_load(Load(1, 1, 16 * KIB, is_sequential=True), 0)
            assert time.time() < start_time, "the preparation ended after --load-at"
            # Meanwhile, the policy adds log disks for the write rate.
            run_load(WRITES, start_time - time.time())
            for load in ROUND_COUNT * [WRITES, READS]:
                print(json.dumps({"load": str(load), **run_load(load, LOAD_SECONDS)}), flush=True)
            run_load(Load(0, 1, 16 * KIB, is_sequential=True), 0)
        time.sleep(2 * LOAD_SECONDS)  # The other hosts verify their volumes through this one.

    def _list_daemons(self) -> Iterator[tuple[str, list[str]]]:
        address = self._options.address
        if address == self._options.control:
            members = f"--members={self._etcd_address}"
            yield "etcd", [f"--dir={self._directory}/etcd", members, "--bootstrap"]
            yield "controller", [f"--api-listen={address}:{API_PORT}", *self._member_arguments]
        if address in self._options.hosts:
            for index in range(self._options.nodes_per_host):
                self._define_node(index)
            yield "bmc", [f"--dir={self._directory}/bmc", *self._settings]
        if address in self._options.hosts[: self._options.gateways]:
            yield "gateway", self._member_arguments

    def _build_command(self, role: str, arguments: list[str], index: int = 0) -> list[str]:
        listen = f"--listen={self._options.address}:{PORTS[role] + index}"
        credentials = f"--credentials={self._options.credentials}/hosts/{self._options.address}"
        return [str(BINARY), "daemon", role, listen, credentials, *arguments]

    def _define_node(self, index: int) -> None:
        """Register a node with the BMC simulator. Its rack is its host, the unit of failure."""
        address, hosts = self._options.address, self._options.hosts
        # Gears alternate with node IDs, so the rotation gives each host nodes of both.
        name = f"n{index * len(hosts) + (hosts.index(address) + index) % len(hosts) + 1:02}"
        arguments = [
            f"--name={name}",
            f"--dir={self._directory / name}",
            f"--rack={address}",
            f"--bmc-url=https://{address}:{PORTS['bmc']}/redfish/v1/Systems/{name}",
            *self._member_arguments,
        ]
        definition = {
            "arguments": self._build_command("node", arguments, index),
            "log_file": f"{self._directory / name}.log",
        }
        (self._directory / "bmc" / f"{name}.json").write_text(json.dumps(definition))

    def _kill_nodes(self) -> None:
        for process_id in Cluster(self._directory, PORTS["gateway"]).list_process_ids():
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)

    def _run_client(self, *arguments: str, exit_code: int | None = 0) -> str:
        return run_spindown(
            *arguments,
            f"--endpoint=https://{self._options.control}:{API_PORT}",
            f"--token-file={self._options.credentials}/administrator.token",
            f"--ca-file={self._options.credentials}/ca-cert.pem",
            exit_code=exit_code,
        ).stdout

    def _count_running_nodes(self) -> int:
        response = json.loads(self._run_client("node", "list", "--json", exit_code=None) or "{}")
        return sum(node["power_state"] == "on" for node in response.get("nodes", []))

    def _create_volume(self, index: int) -> str:
        address = self._options.address
        name = f"host{self._options.hosts.index(address)}-{index}"
        self._run_client("volume", "create", name, "--size", VOLUME_SIZE)
        self._run_client("volume", "grant", name, CLIENT_NAME)
        certificates = self._options.credentials / "clients" / CLIENT_NAME
        return f"nbds://{address}:{PORTS['gateway']}/{name}?tls-certificates={certificates}"


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt), ExitStack() as cleanups:
        host = Host(options)
        host.start_daemons(cleanups)
        if options.load_at:
            host.measure_throughput(options.load_at)
        else:
            signal.pause()


if __name__ == "__main__":
    main()
