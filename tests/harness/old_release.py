"""Cluster directories that an earlier release wrote, and the expected contents of their volumes.

To regenerate tests/upgrade/fixtures/, run this in tests/:

    SPINDOWN_BINARY=/path/to/old/spindown /usr/bin/python3 -m harness.old_release
"""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.cluster import KIB, MIB, Cluster
from harness.commands import REPOSITORY_ROOT, run_program, run_spindown
from harness.faults import cut_cluster_power, replace_sectors
from harness.ports import lock_port
from harness.waiting import wait_until

FIXTURE_DIRECTORY = REPOSITORY_ROOT / "tests/upgrade/fixtures"
# A cluster's addresses are fixed at its creation.
BASE_PORTS = {"stopped": 15400, "power-cut": 15410}
# Each volume fills the disks of two nodes.
VOLUME_NAMES = ("first", "second")
VOLUME_SIZE = 15 * MIB
SETTINGS = {"disk.capacity": "24M", "disk.log_capacity": "8M", "disk.extent_size": "1M"}
SECTOR_SIZE = 512
# Offsets and lengths of the writes that reach the homes, and of those that stay in the logs.
RECLAIMED_WRITES = [(end - 100 * KIB, 100 * KIB) for end in range(MIB, VOLUME_SIZE + 1, MIB)]
LOGGED_WRITES = [(MIB - 1536, 512), (2 * MIB - 70 * KIB, 12 * KIB), (3 * MIB - 512, 4 * KIB)]


def make_data(label: str, offset: int, length: int) -> bytes:
    """Return compressible data in which every sector is unique."""
    offsets = range(offset, offset + length, SECTOR_SIZE)
    return b"".join(f"{label} {start}".encode().ljust(SECTOR_SIZE, b".") for start in offsets)


def build_expected_contents(volume_name: str) -> bytearray:
    contents = bytearray(VOLUME_SIZE)
    for stage, writes in (("reclaimed", RECLAIMED_WRITES), ("logged", LOGGED_WRITES)):
        for offset, length in writes:
            contents[offset : offset + length] = make_data(f"{volume_name} {stage}", offset, length)
    return contents


def write_volumes(cluster: Cluster, stage: str, writes: list[tuple[int, int]]) -> None:
    for name in VOLUME_NAMES:
        connection = cluster.connect(name)
        for offset, length in writes:
            connection.pwrite(make_data(f"{name} {stage}", offset, length), offset)
        connection.shutdown()


def has_live_log_records(cluster: Cluster) -> bool:
    return any(node["live_log_bytes"] for node in cluster.get_nodes().values())


def tear_logged_sectors(cluster: Cluster) -> None:
    """Leave every home as a power cut during the reclaim of LOGGED_WRITES does."""
    for directory in (cluster.directory / "nodes").iterdir():
        for name in VOLUME_NAMES:
            for offset, length in LOGGED_WRITES:
                old_data = make_data(f"{name} reclaimed", offset, length)
                replace_sectors(directory, old_data, b"?" * length)


def populate_cluster(cluster: Cluster) -> None:
    """Create a cluster with full disks, live log records and a server that is off."""
    cluster.create(SETTINGS, nodes=4, disks_per_node=1)
    for name in VOLUME_NAMES:
        cluster.create_volume(name, VOLUME_SIZE)
    cluster.run("volume", "create", "excess", "--size", "1M", exit_code=1)
    write_volumes(cluster, "reclaimed", RECLAIMED_WRITES)
    for name in VOLUME_NAMES:
        cluster.run("volume", "wake", name)
    wait_until(lambda: not has_live_log_records(cluster), "the logs are empty")
    cluster.run("power", "cap", "--machines", 3)
    for name in VOLUME_NAMES:
        cluster.run("volume", "sleep", name)
    write_volumes(cluster, "logged", LOGGED_WRITES)
    wait_until(lambda: has_live_log_records(cluster), "the logs have live records")
    assert [node["power_state"] for node in cluster.get_nodes().values()].count("off") == 1


def generate_fixture(name: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), BASE_PORTS[name])
        try:
            populate_cluster(cluster)
            if name == "power-cut":
                cut_cluster_power(cluster)
                tear_logged_sectors(cluster)
        finally:
            if cluster.list_process_ids():
                cluster.stop()
        archive_fixture(name, cluster.directory)


def archive_fixture(name: str, directory: Path) -> None:
    # The fixture holds no private key: extract_fixture creates new credentials.
    for subdirectory in ("credentials", "logs"):
        shutil.rmtree(directory / subdirectory)
    for path in directory.glob("etcd/*/member/wal/*"):
        run_program("fallocate", "--dig-holes", path)
    archive = FIXTURE_DIRECTORY / f"{name}.tar.xz"
    run_program("tar", "--create", "--sparse", "--xz", "--file", archive, "-C", directory, ".")


@contextmanager
def extract_fixture(name: str, directory: Path, base_port: int) -> Iterator[Cluster]:
    archive = FIXTURE_DIRECTORY / f"{name}.tar.xz"
    run_program("tar", "--extract", "--no-same-owner", "--file", archive, "-C", directory)
    run_spindown("credentials", "create", "--dir", directory / "credentials")
    cluster = Cluster(directory, base_port)
    with lock_port(base_port + 1):
        try:
            yield cluster
        finally:
            cluster.destroy()


if __name__ == "__main__":
    for fixture_name in BASE_PORTS:
        generate_fixture(fixture_name)
