"""Documented behaviour that open snapshot bugs violate. See journal/bugs/open/NAME.md."""

import time

import nbd
import pytest

from harness.cluster import KIB, MIB
from harness.exports import write_bytes
from harness.faults import wait_for_redundancy
from harness.waiting import wait_until

BLOCK = b"b" * 4 * KIB
# The client timeout of docs/guides/clients.md for a volume with a powered home.
CLIENT_TIMEOUT_SECONDS = 30


class KnownBugError(Exception):
    """The symptom of an open bug. Any other exception, as from the setup, fails the test."""


def mark_open_bug(name):
    return pytest.mark.xfail(strict=True, raises=KnownBugError, reason=name)


def wait_for_reclaim(cluster, name):
    cluster.run("volume", "wake", name)
    cluster.wait_for_volume(name, offloaded_bytes=0)


def list_disks(cluster):
    return cluster.run_json("disk", "list")["disks"]


@mark_open_bug("dirty-bitmap-wakes-disk")
def test_dirty_bitmap_wakes_no_disk_after_a_failover(start_cluster):
    def get_spin_up_count():
        return sum(disk["spin_up_count"] for disk in list_disks(cluster) if disk["home_count"])

    cluster = start_cluster(nodes=4, disks_per_node=4, policy="offload")
    cluster.create_volume("data")
    write_bytes(cluster, "data", b"a" * MIB)
    cluster.run("snapshot", "create", "data@old")
    write_bytes(cluster, "data", BLOCK)
    cluster.run("snapshot", "create", "data@new")
    # With no logged write to reclaim, the next manager does not load the slot table.
    wait_for_reclaim(cluster, "data")
    cluster.run("volume", "sleep", "data")
    cluster.run("node", "restart", cluster.get_volume("data")["manager"])
    wait_for_redundancy(cluster)
    connection = nbd.NBD()
    connection.add_meta_context("qemu:dirty-bitmap:old")
    connection.connect_uri(cluster.get_uri("data@new"))
    cluster.run("volume", "sleep", "data")
    wait_until(
        lambda: all(
            disk["state"] == "standby" for disk in list_disks(cluster) if disk["home_count"]
        ),
        "every home disk is in standby",
    )

    spin_up_count = get_spin_up_count()
    connection.block_status(MIB, 0, lambda *_: 0)
    # The counters arrive with the heartbeats of the nodes.
    deadline = time.monotonic() + CLIENT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        if get_spin_up_count() > spin_up_count:
            raise KnownBugError("BLOCK_STATUS increased the spin_up_count of a home disk")
        time.sleep(0.2)
