"""Expected failures: each test asserts a promise that an open bug in journal/ violates."""

import subprocess

import pytest

from harness.commands import BINARY
from harness.faults import pause_processes
from harness.waiting import wait_until

SECTOR_DATA = b"x" * 512


class PromiseViolation(Exception):
    """Distinguishes the expected failure from a failed assertion in a test's setup."""


def mark_open_bug(name):
    """Return the xfail mark for the bug in journal/bug-NAME.md."""
    return pytest.mark.xfail(strict=True, raises=PromiseViolation, reason=name)


def check_promise(condition, message):
    if not condition:
        raise PromiseViolation(message)


@mark_open_bug("first-write-needs-etcd")
def test_first_write_of_an_open_connection_succeeds_without_etcd(start_cluster):
    cluster = start_cluster(nodes=2, disk_profile="passthrough", policy="always-on")
    cluster.create_volume("share")
    connection = cluster.connect("share")
    with pause_processes(cluster, "etcd1", "etcd2", "etcd3"):
        cookie = connection.aio_pwrite(SECTOR_DATA, 0)
        connection.poll(20_000)
        check_promise(connection.aio_command_completed(cookie), "no reply within 20 s")


@mark_open_bug("cap-deadlocks-cold-start")
def test_cold_start_serves_under_a_cap_that_keeps_earlier_nodes_off(start_cluster):
    cluster = start_cluster(nodes=9, disks_per_node=1, policy="always-on", time_scale=60)
    for index in range(24):
        cluster.create_volume(f"v{index}", "16M")
        cluster.connect(f"v{index}").pwrite(SECTOR_DATA, 0)
    cluster.stop()
    # These nodes cannot start before the cap is set, like servers with a slow boot.
    directories = [cluster.directory / "nodes" / f"n0{index}" for index in range(6, 10)]
    for directory in directories:
        directory.rename(directory.with_suffix(".saved"))
        directory.touch()
    with subprocess.Popen([BINARY, "cluster", "up", "--dir", cluster.directory]) as launcher:
        wait_until(lambda: cluster.run("status", exit_code=None).returncode == 0, "a leader")
        cluster.run("power", "cap", "--machines", 5, exit_code=None)
        launcher.kill()
    for directory in directories:
        directory.unlink()
        directory.with_suffix(".saved").rename(directory)
    try:
        wait_until(
            lambda: any(
                volume["state"] != "recovering" for volume in cluster.get_status()["volumes"]
            ),
            "a volume serves",
            40,
        )
    except TimeoutError as error:
        raise PromiseViolation(cluster.run("status").stdout) from error
