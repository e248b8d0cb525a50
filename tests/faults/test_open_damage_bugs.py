"""Reclaim ends after damage. Each expected failure names an open repair bug in journal/."""

import pytest

from harness.cluster import KIB, MIB
from harness.faults import get_data_directory, inject_fault, replace_sectors
from harness.waiting import wait_until

SETTINGS = {
    "controller.repair_delay_seconds": 30,
    "manager.lazy_reclaim_age_seconds": 1,
    "node.cache_size": 0,
}


class ReclaimTimeout(Exception):
    """Distinguishes the expected failure from a timeout in a test's setup."""


def start_with_volume(start_cluster, data_size, log_capacity):
    """Return a cluster with the volume `data`, whose homes have data_size bytes."""
    cluster = start_cluster(
        nodes=4,
        disks_per_node=1,
        disk_profile="passthrough",
        policy="always-on",
        time_scale=10,
        settings=SETTINGS | {"disk.log_capacity": log_capacity},
    )
    cluster.create_volume("data", "128M")
    connection = cluster.connect("data")
    for offset in range(0, data_size, MIB):
        connection.pwrite(b"a" * MIB, offset)
    connection.pwrite(b"b" * 512, 0)
    wait_until(lambda: cluster.get_volume("data")["used_bytes"] >= data_size, "a new report")
    cluster.wait_for_volume("data", offloaded_bytes=0)
    return cluster


def wait_for_reclaim(cluster):
    try:
        wait_until(lambda: cluster.get_volume("data")["offloaded_bytes"] < MIB, "the reclaim", 20)
    except TimeoutError as error:
        raise ReclaimTimeout from error


def test_partial_write_to_a_damaged_unit_is_reclaimed_while_a_node_is_paused(start_cluster):
    cluster = start_with_volume(start_cluster, MIB, "64M")
    damaged_node, failed_node = cluster.get_volume("data")["homes"]
    replace_sectors(get_data_directory(cluster, damaged_node), b"a" * 512, b"?" * 512)
    with inject_fault(cluster, "pause", failed_node):
        connection = cluster.connect("data")
        connection.pwrite(b"c" * 512, 512)
        connection.pwrite(b"d" * 16 * MIB, MIB)
        wait_until(lambda: cluster.get_volume("data")["offloaded_bytes"] > MIB, "a new report")
        wait_for_reclaim(cluster)


@pytest.mark.xfail(strict=True, raises=ReclaimTimeout, reason="lost-range-limit-blocks-rebuild")
def test_rebuild_records_any_number_of_lost_ranges(start_cluster):
    data_size = 72 * MIB
    cluster = start_with_volume(start_cluster, data_size, "1G")
    with inject_fault(cluster, "kill", *cluster.get_nodes()):
        for path in cluster.directory.glob("nodes/*/disk*.homes"):
            path.unlink()
    wait_until(
        lambda: "empty or outdated" in cluster.get_volume("data")["blocked_reason"],
        "the loss is reported",
    )
    connection = cluster.connect("data")
    for offset in range(0, data_size, KIB):
        connection.aio_pwrite(b"c" * 512, offset, completion=lambda error: 1)
        while connection.aio_in_flight() > 128:
            connection.poll(-1)
    connection.flush()
    cluster.run("volume", "accept-loss", "data", "--allow-stale-reads")
    wait_for_reclaim(cluster)
