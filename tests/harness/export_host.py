"""Exports of the kernel's targets. Only the guest of harness/guest.py may use this module."""

import mmap
import os
import re
import shutil
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import nbd
from spindown_cinder.api_client import ApiClient

from harness.cinder_options import get_backend_options
from harness.cluster import Cluster, JsonObject
from harness.commands import COMMAND_TIMEOUT_SECONDS, run_program, run_spindown
from harness.guest import is_guest
from harness.waiting import wait_until

T = TypeVar("T")

STATE_DIRECTORY = Path("/var/lib/spindown-exports")
CLIENT_NAME = "exports"
CLUSTER_OPTIONS = {
    "nodes": 3,
    "disks_per_node": 1,
    "disk_profile": "passthrough",
    "policy": "always-on",
    "time_scale": 1,
    "settings": {
        "disk.capacity": "4G",
        "disk.log_capacity": "64M",
        "node.cache_size": "8M",
        # Emulated processors are slow.
        "controller.failure_timeout_ms": 20000,
        "controller.election_timeout_ms": 20000,
    },
}
KERNEL_OBJECT_PATTERNS = (
    "sys/kernel/config/nvmet/*/*",
    "sys/kernel/config/target/iscsi/iqn.*",
    "sys/kernel/config/target/core/iblock_0/spindown-*",
    "sys/block/dm-*",
    "run/spindown-exports/*",
)


def write_device(device: Path, data: bytes, offset: int = 0) -> None:
    with open(os.open(device, os.O_WRONLY | os.O_DIRECT), "wb", buffering=0) as file:
        buffer = mmap.mmap(-1, len(data))
        buffer.write(data)
        assert os.pwrite(file.fileno(), buffer, offset) == len(data)


def read_device(device: Path, size: int, offset: int = 0) -> bytes:
    with open(os.open(device, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as file:
        buffer = mmap.mmap(-1, size)
        assert os.preadv(file.fileno(), [buffer], offset) == size
        return buffer[:]


def get_device_size(device: Path) -> int:
    return 512 * int(Path("/sys/block", device.name, "size").read_text())


def connect_nvme(export: JsonObject, nqn: str, *arguments: str) -> bool:
    """Return whether the target has accepted the connection. nqn ends with a UUID."""
    assert is_guest(), "this adds a device"
    run_program("modprobe", "nvme-tcp")
    host, port = export["address"].split(":")
    target = ["-t", "tcp", "-a", host, "-s", port, "-n", export["target_name"]]
    identity = ["--hostnqn", nqn, "--hostid", nqn.split(":")[-1]]
    options = ["--nr-io-queues=1", "--reconnect-delay=1", "--keep-alive-tmo=120", *arguments]
    result = run_program("nvme", "connect", *target, *identity, *options, exit_code=None)
    return result.returncode == 0


def wait_for_nvme_device(export: JsonObject) -> Path:
    def find_device() -> Path | None:
        for path in Path("/sys/block").glob("nvme*"):
            if re.fullmatch(r"nvme\d+n\d+", path.name) and Path("/dev", path.name).exists():
                assert (path / "uuid").read_text().strip() == export["uuid"]
                return Path("/dev", path.name)
        return None

    return wait_until(find_device, "the namespace exists")


def list_kernel_objects() -> list[Path]:
    return [path for pattern in KERNEL_OBJECT_PATTERNS for path in Path("/").glob(pattern)]


def list_export_names() -> list[str]:
    return [path.stem for path in STATE_DIRECTORY.glob("*.json")]


def remove_exports() -> None:
    for name in list_export_names():
        run_spindown("volume", "unexport", name)
    assert list_export_names() == [] and list_kernel_objects() == []


class ExportHost:
    def __init__(self, cluster: Cluster) -> None:
        assert is_guest(), "an export changes the kernel's configuration"
        self.cluster = cluster
        self.certificates = cluster.create_client_certificates(CLIENT_NAME)
        # Starting the program takes seconds on an emulated processor.
        self.backend_options = options = get_backend_options(cluster)
        self.api = ApiClient(
            options["spindown_endpoints"].split(","),
            Path(options["spindown_token_file"]),
            options["spindown_ca_file"],
            COMMAND_TIMEOUT_SECONDS,
        )
        self.tls_option = f"--tls-certificates={self.certificates}"

    def create_volume(self, name: str, size: int) -> None:
        self.api.call("POST", "/v1/volumes", {"name": name, "size_bytes": size})
        self.api.call("PUT", f"/v1/volumes/{name}/clients/{CLIENT_NAME}")

    def get_volume(self, name: str) -> JsonObject:
        return self.api.call("GET", f"/v1/volumes/{name}?cached=true")

    def resize_volume(self, name: str, size: int) -> None:
        self.api.call("PATCH", f"/v1/volumes/{name}", {"size_bytes": size})

    def export_volume(self, name: str, *arguments: object) -> JsonObject:
        return self.cluster.run_json("volume", "export", name, self.tls_option, *arguments)

    def connect(self, name: str) -> nbd.NBD:
        export_name = urlsplit(self.get_volume(name)["nbd_uri"]).path.removeprefix("/")
        return self.cluster.connect(export_name, certificates=self.certificates)

    def read_volume(self, name: str, size: int, offset: int = 0) -> bytes:
        connection = self.connect(name)
        data = bytes(connection.pread(size, offset))
        connection.shutdown()
        return data

    def run_through_gateway_crash(self, operation: Callable[[], T]) -> T:
        """Assert that operation waits for the restart of the gateway, and return its result."""
        self.cluster.kill_process("gateway1")
        with ThreadPoolExecutor() as executor:
            result = executor.submit(operation)
            is_waiting = not wait([result], timeout=3).done
            self.cluster.start()
            assert is_waiting, result.result()
            return result.result()

    def erase_kernel_state(self, *modules: str) -> None:
        """Leave what a boot leaves: the files of the exports, and none of their modules."""
        backup = STATE_DIRECTORY.with_suffix(".backup")
        shutil.copytree(STATE_DIRECTORY, backup)
        remove_exports()
        Path("/run/spindown-exports").rmdir()
        for name in ("iscsi", "core/iblock_0"):
            if (directory := Path("/sys/kernel/config/target", name)).exists():
                directory.rmdir()
        run_program("modprobe", "--remove", *modules)
        backup.replace(STATE_DIRECTORY)
