"""A cluster of real processes, controlled through the command line."""

import json
import os
import select
import shutil
import signal
import subprocess
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import nbd

from harness.commands import run_spindown
from harness.waiting import wait_until

KIB = 1024
MIB = 1024 * KIB

JsonObject = dict[str, Any]

DEFAULT_OPTIONS: dict[str, object] = {"nodes": 6, "disks_per_node": 2, "time_scale": 20}
DEFAULT_SETTINGS: dict[str, object] = {"disk.capacity": "16G"}
# Text that only a failed assertion or a sanitizer writes to a log.
CRASH_MARKERS = ("check failed", "sanitizer", "runtime error:", "terminate called")


class Cluster:
    def __init__(self, directory: Path, base_port: int) -> None:
        self.directory = directory
        self.base_port = base_port
        self.credentials_directory = directory / "credentials"

    def run(
        self, *arguments: object, exit_code: int | None = 0
    ) -> subprocess.CompletedProcess[str]:
        """Run a spindown command with this cluster's --dir."""
        return run_spindown(*arguments, "--dir", self.directory, exit_code=exit_code)

    def run_json(self, *arguments: object, exit_code: int | None = 0) -> JsonObject:
        return dict(json.loads(self.run(*arguments, "--json", exit_code=exit_code).stdout))

    def create(self, settings: Mapping[str, object] | None = None, **options: object) -> None:
        """Run the first `cluster up`. disks_per_node=1 and tls=True are examples of options."""
        arguments = [f"--base-port={self.base_port}"]
        for name, value in {**DEFAULT_OPTIONS, **options}.items():
            flag = "--" + name.replace("_", "-")
            if value is not False:
                arguments.append(flag if value is True else f"{flag}={value}")
        for key, value in {**DEFAULT_SETTINGS, **(settings or {})}.items():
            arguments.append(f"--set={key}={value}")
        self.run("cluster", "up", *arguments)

    def start(self) -> None:
        """Start every process that is not running."""
        self.run("cluster", "up")

    def stop(self) -> None:
        self.run("cluster", "down")

    def get_status(self) -> JsonObject:
        return self.run_json("status")

    def get_volume(self, name: str) -> JsonObject:
        return self.run_json("volume", "show", name)

    def get_nodes(self) -> dict[str, JsonObject]:
        return {node["name"]: node for node in self.get_status()["nodes"]}

    def create_volume(self, name: str, size: object = "64M", *arguments: object) -> str:
        """Return the NBD URI of the new volume."""
        return self.run("volume", "create", name, "--size", size, *arguments).stdout.strip()

    def wait_for_volume(self, name: str, **expected_fields: object) -> None:
        wait_until(
            lambda: expected_fields.items() <= self.get_volume(name).items(),
            f"volume {name} has {expected_fields}",
        )

    def get_uri(self, volume_name: str, gateway_index: int = 0) -> str:
        return f"nbd://127.0.0.1:{self.base_port + gateway_index}/{volume_name}"

    def connect(
        self, volume_name: str, gateway_index: int = 0, certificates: Path | None = None
    ) -> nbd.NBD:
        """Open an NBD connection, with TLS if certificates is a client's directory."""
        connection = nbd.NBD()
        if certificates:
            connection.set_tls(nbd.TLS_REQUIRE)
            connection.set_tls_certificates(str(certificates))
        connection.set_export_name(volume_name)
        connection.connect_tcp("127.0.0.1", str(self.base_port + gateway_index))
        return connection

    def create_client_certificates(self, client_name: str) -> Path:
        run_spindown(
            "credentials", "create", "--dir", self.credentials_directory, "--client", client_name
        )
        return self.credentials_directory / "clients" / client_name

    def get_token(self, role: str = "administrator") -> str:
        return (self.credentials_directory / f"{role}.token").read_text().strip()

    def list_process_ids(self) -> set[int]:
        """Return the processes whose command line names a path inside the cluster's directory."""
        process_ids = set()
        for entry in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                if bytes(self.directory) + b"/" in Path("/proc", entry, "cmdline").read_bytes():
                    process_ids.add(int(entry))
        return process_ids

    def get_process_id(self, name: str) -> int:
        """Return the ID of a running process, such as n01, etcd1, controller2, gateway1 or bmc."""
        (pid_path,) = self.directory.rglob(f"{name}.pid")
        process_id = int(pid_path.read_text())
        assert process_id in self.list_process_ids(), f"{name} is not running"
        return process_id

    def send_signal(self, name: str, signal_number: int) -> None:
        os.kill(self.get_process_id(name), signal_number)

    def kill_process(self, name: str) -> None:
        """Send SIGKILL, and wait until every thread of the process has exited."""
        with open(os.pidfd_open(self.get_process_id(name)), "rb", buffering=0) as process:
            signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)
            select.select([process], [], [])

    def read_logs(self) -> dict[str, str]:
        paths = sorted(self.directory.glob("logs/*.log"))
        return {path.stem: path.read_text(errors="replace") for path in paths}

    def destroy(self) -> None:
        """Stop the cluster, print its logs, delete its data, and assert that nothing crashed."""
        self.run("cluster", "down", exit_code=None)
        leaked_process_ids = self.list_process_ids()
        for process_id in leaked_process_ids:
            os.kill(process_id, signal.SIGKILL)
        for name in ("nodes", "etcd"):
            shutil.rmtree(self.directory / name, ignore_errors=True)

        logs = self.read_logs()
        for name, log in logs.items():
            if not name.startswith("etcd"):
                print(f"==== {name}.log", *log.splitlines()[-40:], sep="\n")
        assert not leaked_process_ids, f"`cluster down` left processes {leaked_process_ids}"
        for name, log in logs.items():
            assert not any(marker in log.lower() for marker in CRASH_MARKERS), f"{name}: {log}"
