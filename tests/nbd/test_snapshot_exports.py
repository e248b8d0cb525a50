"""Deletions and limits apply to snapshot exports, and a blocked revert fails writes."""

import subprocess
import time

import nbd
import pytest

from harness.cluster import KIB, MIB
from harness.commands import BINARY
from harness.waiting import wait_until

SECTOR_DATA = b"x" * 512
# A failover between the two snapshots would give them different versions.
NO_FAILOVER_SETTINGS = {"controller.failure_timeout_ms": 30000}


def test_deleted_snapshot_is_unreadable_despite_another_of_the_same_version(start_cluster):
    cluster = start_cluster(
        nodes=2, disk_profile="passthrough", policy="always-on", settings=NO_FAILOVER_SETTINGS
    )
    cluster.create_volume("unchanged")
    cluster.connect("unchanged").pwrite(SECTOR_DATA, 0)
    for name in ("unchanged@deleted", "unchanged@retained"):
        cluster.run("snapshot", "create", name)
    connection = cluster.connect("unchanged@deleted")
    cluster.run("snapshot", "delete", "unchanged@deleted")
    with pytest.raises(nbd.Error) as error:
        connection.pread(512, 0)
    assert error.value.errno == "EIO"


def test_bandwidth_limit_applies_to_snapshot_exports(start_cluster):
    # Limits refer to model time.
    cluster = start_cluster(nodes=2, disk_profile="passthrough", policy="always-on", time_scale=1)
    size, request_size = 8 * MIB, 256 * KIB
    cluster.create_volume("limited", size)
    cluster.connect("limited").pwrite(b"x" * size, 0)
    cluster.run("snapshot", "create", "limited@monday")
    cluster.run("volume", "set-limit", "limited", "--bandwidth=128K")
    connection = cluster.connect("limited@monday")
    start_time = time.monotonic()
    for offset in range(0, size, request_size):
        connection.pread(request_size, offset)
    elapsed_seconds = time.monotonic() - start_time
    assert elapsed_seconds > 50, f"8M at 128K/s took {elapsed_seconds:.2f} s, expected 64 s"


def test_write_gets_a_reply_during_a_revert_without_snapshot_space(start_cluster):
    size = 8 * MIB
    settings = {
        "disk.capacity": "256M",
        "disk.log_capacity": "64M",
        "manager.request_timeout_seconds": 5,
    }
    cluster = start_cluster(
        nodes=2, disks_per_node=1, disk_profile="passthrough", policy="always-on", settings=settings
    )
    uri = cluster.create_volume("reverted", size)
    cluster.connect("reverted").pwrite(b"a" * size, 0)
    cluster.run("snapshot", "create", "reverted@old")
    cluster.create_volume("filler", cluster.get_status()["capacity"]["max_volume_bytes"])
    cluster.connect("reverted").pwrite(b"b" * (size * 3 // 4), 0)
    cluster.run("snapshot", "create", "reverted@new")
    cluster.wait_for_volume("reverted", connections=[])

    command = [BINARY, "snapshot", "revert", "reverted@old", "--dir", cluster.directory]
    with subprocess.Popen(command) as revert:
        try:
            wait_until(
                lambda: cluster.get_volume("reverted")["is_reverting"] or revert.poll() is not None,
                "the revert has started or is refused",
            )
            write_command = ["qemu-io", "--format=raw", "--cmd=write 0 512", uri]
            subprocess.run(write_command, timeout=20)
        except subprocess.TimeoutExpired:
            raise AssertionError("no reply within 4 times manager.request_timeout_seconds")
        finally:
            revert.kill()
