"""A server behind a Redfish BMC that lacks the extensions of the BMC simulator."""

import json
import subprocess
import threading
import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness.cluster import Cluster
from harness.ports import reserve_ports
from harness.waiting import wait_until


class StandardServer(ThreadingHTTPServer):
    """The host is always on. It records every reset, and executes only ForceRestart."""

    def __init__(
        self,
        cluster: Cluster,
        name: str,
        bmc_port: int,
        node_port: int,
        node_host: str,
        group_id: int | None,
    ) -> None:
        super().__init__(("127.0.0.1", bmc_port), RedfishHandler)
        self.node_port = node_port
        self.group_id = group_id  # Of the node process, for firewall rules.
        self.system_uuid = str(uuid.uuid4())
        self.reset_types: list[str] = []
        self.is_bmc_available = True
        self.reset_lock = threading.Lock()  # Its holder delays the execution of resets.
        command_path = Path(f"/proc/{cluster.get_process_id('n01')}/cmdline")
        self.command = command_path.read_text().split("\0")[:-1]
        options = {
            "--name": name,
            "--listen": f"{node_host}:{node_port}",
            "--dir": str(cluster.directory / "nodes" / name),
            "--bmc-url": f"http://127.0.0.1:{bmc_port}/redfish/v1/Systems/{name}",
        }
        for option, value in options.items():
            self.command[self.command.index(option) + 1] = value
        self.command.append(f"--system-uuid={self.system_uuid}")
        self.process = subprocess.Popen(self.command, group=self.group_id)

    def kill_node(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart_node(self) -> None:
        self.kill_node()
        self.process = subprocess.Popen(self.command, group=self.group_id)


class RedfishHandler(BaseHTTPRequestHandler):
    server: StandardServer

    def send_json(self, document: object) -> None:
        body = json.dumps(document).encode()
        self.send_response(200 if self.server.is_bmc_available else 503)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        self.send_json({"UUID": self.server.system_uuid, "PowerState": "On"})

    def do_POST(self) -> None:
        reset_type = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["ResetType"]
        self.server.reset_types.append(reset_type)
        with self.server.reset_lock:
            if reset_type == "ForceRestart":
                self.server.restart_node()
        self.send_json({})


@contextmanager
def add_standard_server(
    cluster: Cluster, name: str, node_host: str = "127.0.0.1", group_id: int | None = None
) -> Iterator[StandardServer]:
    """Yield a new server of cluster, after its node has joined."""
    with reserve_ports() as port, StandardServer(
        cluster, name, port, port + 1, node_host, group_id
    ) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            wait_until(
                lambda: cluster.get_nodes().get(name, {}).get("power_state") == "on",
                f"{name} has joined",
            )
            yield server
        finally:
            server.shutdown()
            server.reset_lock.acquire()  # No pending request may start another process.
            server.kill_node()
