"""One host's part of a cluster that spans several hosts."""

import argparse
import json
import os
import signal
import ssl
import subprocess
import urllib.request
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from harness.cluster import Cluster, JsonObject
from harness.commands import BINARY, COMMAND_TIMEOUT_SECONDS
from harness.waiting import wait_until

PORT_OFFSETS = {"gateway": 0, "api": 1, "controller": 2, "bmc": 3, "etcd": 4, "node": 10}


def build_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--address", required=True, help="IP address of this host")
    parser.add_argument("--control", required=True, help="host of etcd and the controller")
    parser.add_argument("--hosts", required=True, nargs="+", help="hosts of the nodes")
    parser.add_argument("--dir", required=True, type=Path, help="new directory for data and logs")
    parser.add_argument(
        "--credentials",
        required=True,
        type=Path,
        help="from `credentials create`, with each address as --controller and as --client",
    )
    parser.add_argument("--base-port", type=int, default=10809, help="first of the used ports")
    parser.add_argument("--nodes-per-host", type=int, default=1)
    parser.add_argument(
        "--gateways", type=int, help="hosts that run a gateway and a client (default: all)"
    )
    parser.add_argument("--set", nargs="+", default=[], metavar="KEY=VALUE", help="settings")
    parser.add_argument(
        "--load-at", required=True, type=float, metavar="UNIX_TIME", help="start of the load"
    )
    return parser


class Host:
    def __init__(self, options: argparse.Namespace, settings: Mapping[str, object]) -> None:
        self.node_count: int = len(options.hosts) * options.nodes_per_host
        self.gateway_hosts: list[str] = options.hosts[: options.gateways]
        self._options = options
        self._ports = {role: options.base_port + offset for role, offset in PORT_OFFSETS.items()}
        self._directory: Path = options.dir.resolve()
        settings = {**settings, **dict(setting.split("=", 1) for setting in options.set)}
        self._settings = [f"--set={key}={value}" for key, value in settings.items()]
        self._etcd_address = f"{options.control}:{self._ports['etcd']}"
        self._member_arguments = [f"--etcd=https://{self._etcd_address}", *self._settings]
        self._tls = ssl.create_default_context(cafile=options.credentials / "ca-cert.pem")
        self._token = (options.credentials / "administrator.token").read_text().strip()

    def start_daemons(self, cleanups: ExitStack) -> None:
        (self._directory / "bmc").mkdir(parents=True)
        cleanups.callback(self._kill_nodes)
        for role, arguments in self._list_daemons():
            with open(self._directory / f"{role}.log", "w") as log:
                command = self._build_command(role, arguments)
                process = cleanups.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
            cleanups.callback(process.kill)

    def fetch_text(self, method: str, target: str, body: object = None) -> str:
        """Call the HTTP API. Raise OSError unless the response is successful."""
        request = urllib.request.Request(
            f"https://{self._options.control}:{self._ports['api']}{target}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self._token}"},
            method=method,
        )
        with urllib.request.urlopen(
            request, timeout=COMMAND_TIMEOUT_SECONDS, context=self._tls
        ) as response:
            return str(response.read().decode())

    def call_api(self, method: str, target: str, body: object = None) -> JsonObject:
        return dict(json.loads(self.fetch_text(method, target, body)))

    def fetch_nodes(self) -> list[JsonObject]:
        return list(self.call_api("GET", "/v1/nodes?cached=true")["nodes"])

    def wait_for_nodes(self) -> None:
        wait_until(lambda: self._count_nodes() == self.node_count, "every node has joined")

    def grant_volume(self, volume_name: str, client_address: str) -> None:
        self.call_api("PUT", f"/v1/volumes/{volume_name}/clients/{client_address}")

    def get_uri(self, volume_name: str) -> str:
        """Return the URI of a volume at this host's gateway."""
        certificates = self._options.credentials / "clients" / self._options.address
        address = f"{self._options.address}:{self._ports['gateway']}"
        return f"nbds://{address}/{volume_name}?tls-certificates={certificates}"

    def _list_daemons(self) -> Iterator[tuple[str, list[str]]]:
        address = self._options.address
        if address == self._options.control:
            members = f"--members={self._etcd_address}"
            yield "etcd", [
                f"--dir={self._directory}/etcd",
                members,
                "--bootstrap",
                "--allow-single-member",
            ]
            yield "controller", [
                f"--api-listen={address}:{self._ports['api']}",
                *self._member_arguments,
            ]
        if address in self._options.hosts:
            for index in range(self._options.nodes_per_host):
                self._define_node(index)
            yield "bmc", [f"--dir={self._directory}/bmc", *self._settings]
        if address in self.gateway_hosts:
            yield "gateway", self._member_arguments

    def _build_command(self, role: str, arguments: list[str], index: int = 0) -> list[str]:
        listen = f"--listen={self._options.address}:{self._ports[role] + index}"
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
            f"--bmc-url=https://{address}:{self._ports['bmc']}/redfish/v1/Systems/{name}",
            *self._member_arguments,
        ]
        definition = {
            "arguments": self._build_command("node", arguments, index),
            "log_file": f"{self._directory / name}.log",
        }
        (self._directory / "bmc" / f"{name}.json").write_text(json.dumps(definition))

    def _kill_nodes(self) -> None:
        for process_id in Cluster(self._directory, self._ports["gateway"]).list_process_ids():
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)

    def _count_nodes(self) -> int:
        with suppress(OSError):
            return len(self.fetch_nodes())
        return 0


@contextmanager
def run_host(options: argparse.Namespace, settings: Mapping[str, object]) -> Iterator[Host]:
    """Run this host's daemons until the block ends or SIGTERM arrives. --set overrides settings."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt), ExitStack() as cleanups:
        host = Host(options, settings)
        host.start_daemons(cleanups)
        yield host
