"""Expected failures: each test asserts a promise that an open bug in journal/ violates."""

import subprocess
import time

import nbd
import pytest

from harness.cluster import KIB, MIB
from harness.commands import BINARY
from harness.faults import pause_processes
from harness.waiting import wait_until

SECTOR_DATA = b"x" * 512
# A failover on a stalled host could cause an unexpected pass.
NO_FAILOVER_SETTINGS = {"controller.failure_timeout_ms": 30000}


class PromiseViolation(Exception):
    """Distinguishes the expected failure from a failed assertion in a test's setup."""


def mark_open_bug(name):
    """Return the xfail mark for the bug in journal/bug-NAME.md."""
    return pytest.mark.xfail(strict=True, raises=PromiseViolation, reason=name)


def check_promise(condition, message):
    if not condition:
        raise PromiseViolation(message)


def catch_nbd_error(request):
    """Call request, and return the nbd.Error that it raises, or None."""
    try:
        request()
    except nbd.Error as error:
        return error
    return None


@mark_open_bug("small-deviations")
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
    error = catch_nbd_error(lambda: connection.pread(512, 0))
    check_promise(error, "READ succeeded on a deleted snapshot")
    assert error.errno == "EIO"


@mark_open_bug("small-deviations")
def test_bandwidth_limit_applies_to_snapshot_exports(shared_cluster):
    size, request_size = 8 * MIB, 256 * KIB
    shared_cluster.create_volume("limited", size)
    shared_cluster.connect("limited").pwrite(b"x" * size, 0)
    shared_cluster.run("snapshot", "create", "limited@monday")
    shared_cluster.run("volume", "set-limit", "limited", "--bandwidth=128K")
    connection = shared_cluster.connect("limited@monday")
    start_time = time.monotonic()
    for offset in range(0, size, request_size):
        connection.pread(request_size, offset)
    elapsed_seconds = time.monotonic() - start_time
    check_promise(elapsed_seconds > 50, f"8M at 128K/s took {elapsed_seconds:.2f} s, expected 64 s")


@mark_open_bug("small-deviations")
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
            raise PromiseViolation("no reply within 4 times manager.request_timeout_seconds")
        finally:
            revert.kill()


@mark_open_bug("first-write-needs-etcd")
def test_first_write_of_an_open_connection_succeeds_without_etcd(start_cluster):
    cluster = start_cluster(nodes=2, disk_profile="passthrough", policy="always-on")
    cluster.create_volume("share")
    connection = cluster.connect("share")
    with pause_processes(cluster, "etcd1", "etcd2", "etcd3"):
        cookie = connection.aio_pwrite(SECTOR_DATA, 0)
        connection.poll(20_000)
        check_promise(connection.aio_command_completed(cookie), "no reply within 20 s")
