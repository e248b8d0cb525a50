"""Expected failures: each test asserts a promise that an open bug in journal/ violates."""

import pytest

from harness.faults import pause_processes

SECTOR_DATA = b"x" * 512


class PromiseViolation(Exception):
    """Distinguishes the expected failure from a failed assertion in a test's setup."""


def mark_open_bug(name):
    """Return the xfail mark for the bug in journal/bugs/open/NAME.md."""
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
