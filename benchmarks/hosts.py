"""One host's part of a cluster that spans several hosts."""

import argparse
import json
import os
import signal
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from benchmarks.remote_api import RemoteApi
from harness.cluster import Cluster
from harness.commands import BINARY
from harness.waiting import wait_until

PORT_OFFSETS = {
    "gateway": 0,
    "api": 1,
    "controller": 2,
    "bmc": 3,
    "etcd": 4,
    "etcd-proxy": 6,
    "echo": 9,
    "node": 10,
}
MAX_CONTROLLER_COUNT = 2


def build_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--address", required=True, help="IP address of this host")
    parser.add_argument(
        "--control",
        required=True,
        nargs="+",
        help=f"hosts of etcd; the first {MAX_CONTROLLER_COUNT} also run a controller",
    )
    parser.add_argument("--hosts", required=True, nargs="+", help="hosts of the nodes")
    parser.add_argument("--dir", required=True, type=Path, help="directory for data and logs")
    parser.add_argument(
        "--credentials",
        required=True,
        type=Path,
        help="from `credentials create`, with each address as --controller and as --client; "
        "if each is also a --gateway, the gateways use those certificates and etcd's proxies",
    )
    parser.add_argument("--base-port", type=int, default=10809, help="first of the used ports")
    parser.add_argument("--nodes-per-host", type=int, default=1)
    parser.add_argument(
        "--gateways", type=int, help="hosts that run a gateway and a client (default: all)"
    )
    parser.add_argument("--set", nargs="+", default=[], metavar="KEY=VALUE", help="settings")
    return parser


class Host:
    def __init__(self, options: argparse.Namespace) -> None:
        self.node_count: int = len(options.hosts) * options.nodes_per_host
        self.gateway_hosts: list[str] = options.hosts[: options.gateways]
        self.controller_hosts: list[str] = options.control[:MAX_CONTROLLER_COUNT]
        self.ports = {role: options.base_port + offset for role, offset in PORT_OFFSETS.items()}
        self.api = RemoteApi(
            [f"{host}:{self.ports['api']}" for host in self.controller_hosts], options.credentials
        )
        self._options = options
        self._directory: Path = options.dir.resolve()
        self._uses_gateway_certificates = (options.credentials / "gateways").exists()
        self._has_data = self._directory.exists()

    @contextmanager
    def run_daemons(self, settings: Mapping[str, object]) -> Iterator[None]:
        """Run until the block ends or SIGTERM arrives. --set overrides settings."""
        settings = {**settings, **dict(setting.split("=", 1) for setting in self._options.set)}
        setting_arguments = [f"--set={key}={value}" for key, value in settings.items()]
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        with suppress(KeyboardInterrupt), ExitStack() as cleanups:
            (self._directory / "bmc").mkdir(parents=True, exist_ok=True)
            cleanups.callback(self.signal_servers, signal.SIGKILL)
            for role, arguments in self._list_daemons(setting_arguments):
                with open(self._directory / f"{role}.log", "a") as log:
                    command = self._build_command(role, arguments)
                    process = subprocess.Popen(command, stdout=log, stderr=log)
                cleanups.enter_context(process)
                cleanups.callback(process.kill)
                (self._directory / f"{role}.pid").write_text(str(process.pid))
            yield

    def signal_daemon(self, role: str, signal_number: int) -> None:
        os.kill(int((self._directory / f"{role}.pid").read_text()), signal_number)

    def signal_servers(self, signal_number: int) -> None:
        """Signal this host's nodes, BMC simulator and etcd member."""
        for process_id in Cluster(self._directory, self.ports["gateway"]).list_process_ids():
            if process_id != os.getpid():
                with suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)

    def wait_for_nodes(self) -> None:
        wait_until(lambda: self._count_nodes() == self.node_count, "every node has joined")

    def grant_volume(self, volume_name: str, client_address: str) -> None:
        self.api.send_request("PUT", f"/v1/volumes/{volume_name}/clients/{client_address}")

    def get_uri(self, volume_name: str) -> str:
        """Return the URI of a volume at this host's gateway."""
        certificates = self._options.credentials / "clients" / self._options.address
        address = f"{self._options.address}:{self.ports['gateway']}"
        return f"nbds://{address}/{volume_name}?tls-certificates={certificates}"

    def _list_daemons(self, setting_arguments: list[str]) -> Iterator[tuple[str, list[str]]]:
        address = self._options.address
        members = [f"{host}:{self.ports['etcd']}" for host in self._options.control]
        etcd_urls = ",".join(f"https://{member}" for member in members)
        member_arguments = [f"--etcd={etcd_urls}", *setting_arguments]
        if address in self._options.control:
            yield "etcd", [
                f"--dir={self._directory}/etcd",
                f"--members={','.join(members)}",
                *([] if self._has_data else ["--bootstrap"]),
                *(["--allow-single-member"] if len(members) == 1 else []),
            ]
            if self._uses_gateway_certificates:
                yield "etcd-proxy", [f"--etcd=https://{address}:{self.ports['etcd']}"]
        if address in self.controller_hosts:
            yield "controller", [
                f"--api-listen={address}:{self.ports['api']}",
                f"--dir={self._directory}/controller",
                *member_arguments,
            ]
        if address in self._options.hosts:
            for index in range(self._options.nodes_per_host):
                self._define_node(index, member_arguments)
            yield "bmc", [f"--dir={self._directory}/bmc", *setting_arguments]
        if address in self.gateway_hosts:
            port = self.ports["etcd-proxy" if self._uses_gateway_certificates else "etcd"]
            urls = ",".join(f"https://{host}:{port}" for host in self._options.control)
            yield "gateway", [f"--etcd={urls}", *setting_arguments]

    def _build_command(self, role: str, arguments: list[str], index: int = 0) -> list[str]:
        listen = f"--listen={self._options.address}:{self.ports[role] + index}"
        kind = "gateways" if role == "gateway" and self._uses_gateway_certificates else "hosts"
        credentials = f"--credentials={self._options.credentials}/{kind}/{self._options.address}"
        return [str(BINARY), "daemon", role, listen, credentials, *arguments]

    def _define_node(self, index: int, member_arguments: list[str]) -> None:
        """Register a node with the BMC simulator. Its rack is its host, the unit of failure."""
        address, hosts = self._options.address, self._options.hosts
        # Gears alternate with node IDs, so the rotation gives each host nodes of both.
        name = f"n{index * len(hosts) + (hosts.index(address) + index) % len(hosts) + 1:02}"
        arguments = [
            f"--name={name}",
            f"--dir={self._directory / name}",
            f"--rack={address}",
            f"--bmc-url=https://{address}:{self.ports['bmc']}/redfish/v1/Systems/{name}",
            *member_arguments,
        ]
        definition = {
            "arguments": self._build_command("node", arguments, index),
            "log_file": f"{self._directory / name}.log",
        }
        (self._directory / "bmc" / f"{name}.json").write_text(json.dumps(definition))

    def _count_nodes(self) -> int:
        with suppress(OSError):
            return len(self.api.fetch_nodes())
        return 0
