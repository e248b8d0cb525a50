"""Separately started daemons with TLS, with one loopback address for each host."""

import json
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import IO

import nbd

from harness.cluster import JsonObject
from harness.commands import BINARY, run_spindown
from harness.waiting import wait_until

HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")
# An etcd member's peers use the port after that of its clients.
PORT_NAMES = ("gateway", "node", "controller", "api", "bmc", "etcd", "peer", "etcd-proxy")


class Deployment(ExitStack):
    def __init__(self, directory: Path, base_port: int) -> None:
        super().__init__()
        self.directory = directory
        self.base_port = base_port
        self.credentials = directory / "credentials"
        self.etcd_addresses = [self.get_address(host, "etcd") for host in HOSTS]
        self.etcd_option = "--etcd=" + ",".join(self.get_url(host, "etcd") for host in HOSTS)
        # etcd checks a peer's source address, which is 127.0.0.1 for every loopback connection.
        hosts = [f"--controller={host},127.0.0.1" for host in HOSTS]
        hosts.append(f"--gateway={HOSTS[0]}")
        run_spindown("credentials", "create", "--dir", self.credentials, *hosts, "--client=vm1")
        self.gateway_credentials = self.credentials / "gateways" / HOSTS[0]
        # The last process that was started for each host and role.
        self.daemons: dict[tuple[str, str], subprocess.Popen[bytes]] = {}

    def get_address(self, host: str, role: str) -> str:
        return f"{host}:{self.base_port + PORT_NAMES.index(role)}"

    def get_url(self, host: str, role: str) -> str:
        return f"https://{self.get_address(host, role)}"

    def get_credentials_option(self, host: str) -> str:
        return f"--credentials={self.credentials}/hosts/{host}"

    def build_command(self, host: str, role: str, *arguments: str) -> list[str]:
        listen = f"--listen={self.get_address(host, role)}"
        return [str(BINARY), "daemon", role, listen, self.get_credentials_option(host), *arguments]

    def start_process(
        self, *command: str, stderr: IO[str] | None = None
    ) -> "subprocess.Popen[bytes]":
        process = self.enter_context(subprocess.Popen(command, stderr=stderr))
        self.callback(process.kill if "etcd" in command else process.terminate)
        return process

    def start_daemon(
        self, host: str, role: str, *arguments: str, stderr: IO[str] | None = None
    ) -> "subprocess.Popen[bytes]":
        command = self.build_command(host, role, *arguments)
        self.daemons[host, role] = self.start_process(*command, stderr=stderr)
        return self.daemons[host, role]

    def start_restricted_gateway(
        self, *arguments: str, etcd_role: str = "etcd-proxy", stderr: IO[str] | None = None
    ) -> None:
        """Start a gateway on the first host, with a gateway's certificate."""
        options = [
            f"--listen={self.get_address(HOSTS[0], 'gateway')}",
            f"--credentials={self.gateway_credentials}",
            "--etcd=" + ",".join(self.get_url(host, etcd_role) for host in HOSTS),
        ]
        command = [str(BINARY), "daemon", "gateway", *options, *arguments]
        self.daemons[HOSTS[0], "gateway"] = self.start_process(*command, stderr=stderr)

    def start_etcd_proxies(self, *arguments: str) -> None:
        for host in HOSTS:
            self.start_daemon(
                host, "etcd-proxy", f"--etcd={self.get_url(host, 'etcd')}", *arguments
            )

    def start_etcd(self) -> None:
        members = "--members=" + ",".join(self.etcd_addresses)
        for host in HOSTS:
            directory = f"--dir={self.directory}/etcd/{host}"
            self.start_daemon(host, "etcd", directory, members, "--bootstrap")

    def start_services(self, *arguments: str, controller_flags: tuple[str, ...] = ()) -> None:
        """Start every role but etcd. arguments go to the controllers, nodes and gateway."""
        settings = ["--set=cluster.time_scale=20", "--set=node.disk_count=2"]
        shared = [self.etcd_option, *settings, *arguments]
        for host in HOSTS:
            api = f"--api-listen={self.get_address(host, 'api')}"
            history = f"--dir={self.directory}/controllers/{host}"
            self.start_daemon(host, "controller", api, history, *shared, *controller_flags)
            bmc = f"--bmc-url={self.get_url(host, 'bmc')}/redfish/v1/Systems/1"
            node = [f"--dir={self.directory}/nodes/{host}", f"--rack={host}", bmc, *shared]
            server = [f"--dir={self.directory}/bmc/{host}", *settings, "--"]
            self.start_daemon(host, "bmc", *server, *self.build_command(host, "node", *node))
        self.start_etcd_proxies(*(word for word in arguments if word.startswith("--etcd-prefix=")))
        self.start_restricted_gateway(*settings, *arguments)
        wait_until(lambda: self.count_running_nodes() == len(HOSTS), "every node has joined")

    def run_client(self, *arguments: object, exit_code: int | None = 0) -> JsonObject:
        options = [
            f"--endpoint={self.get_url(HOSTS[-1], 'api')}",
            f"--token-file={self.credentials}/administrator.token",
            f"--ca-file={self.credentials}/ca-cert.pem",
        ]
        output = run_spindown(*arguments, *options, "--json", exit_code=exit_code).stdout
        return dict(json.loads(output or "{}"))

    def count_running_nodes(self) -> int:
        nodes = self.run_client("node", "list", exit_code=None).get("nodes", [])
        return sum(node["power_state"] == "on" for node in nodes)

    def create_volume(self, name: str) -> JsonObject:
        """Create a volume that connect can open."""
        self.run_client("volume", "create", name, "--size=1G")
        return self.run_client("volume", "grant", name, "vm1")

    def connect(self, volume_name: str) -> nbd.NBD:
        connection = nbd.NBD()
        connection.set_tls_certificates(f"{self.credentials}/clients/vm1")
        connection.connect_uri(f"nbds://{self.get_address(HOSTS[0], 'gateway')}/{volume_name}")
        return connection
