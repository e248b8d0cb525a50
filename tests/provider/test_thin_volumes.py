"""Thin volumes, through real clients."""

import errno
import json

import nbd
import pytest
from harness.api import ApiClient
from harness.cluster import MIB
from harness.waiting import wait_until

CHUNK_SIZE = MIB
# Three disks with about 250 MiB for homes each.
SMALL_DISKS = {"disk.capacity": "320M", "disk.log_capacity": "64M", "disk.extent_size": "1M"}


def start_thin_cluster(start_cluster):
    return start_cluster(
        nodes=3,
        disks_per_node=1,
        disk_profile="passthrough",
        settings={**SMALL_DISKS, "policy.overcommit_ratio": 3},
    )


def make_block(index):
    return f"block {index}".encode().ljust(4096, b".")


def fill_volume(connection, indexes):
    """Write one block to each of these chunks, and return those that had space."""
    written_indexes = []
    for index in indexes:
        try:
            connection.pwrite(make_block(index), index * CHUNK_SIZE)
            written_indexes.append(index)
        except nbd.Error as error:
            assert error.errnum == errno.ENOSPC
    return written_indexes


def verify_volume(connection, written_indexes):
    for index in range(connection.get_size() // CHUNK_SIZE):
        expected = make_block(index) if index in written_indexes else bytes(4096)
        assert connection.pread(4096, index * CHUNK_SIZE) == expected, f"chunk {index}"


def wait_for_smaller_size(cluster, name, field, size):
    """A sleeping home would apply a trim only at its next reclaim."""
    wait_until(
        lambda: cluster.run_json("volume", "wake", name)[field] < size, f"{field} is below {size}"
    )


def list_alerts(cluster):
    response = ApiClient(cluster).send_request("GET", "/v1/alerts")
    return {alert["name"] for alert in json.loads(response.text)["alerts"]}


def test_full_cluster_refuses_only_new_chunks_and_a_trim_returns_them(start_cluster):
    cluster = start_thin_cluster(start_cluster)
    for name in ("first", "second"):
        cluster.create_volume(name, "352M")
    capacity = cluster.get_status()["capacity"]
    assert capacity["provisioned_bytes"] == 1408 * MIB > 1.8 * capacity["total_bytes"]
    assert (
        "that fit" in cluster.run("volume", "create", "third", "--size", "1G", exit_code=1).stderr
    )

    first, second = cluster.connect("first"), cluster.connect("second")
    first_indexes = fill_volume(first, range(352))
    second_indexes = fill_volume(second, range(352))
    assert second_indexes and len(first_indexes) + len(second_indexes) < 372
    assert cluster.get_volume("second")["is_out_of_space"]
    assert {"ThinSpaceLow", "VolumeOutOfSpace"} <= list_alerts(cluster)
    assert fill_volume(second, second_indexes) == second_indexes

    first.shutdown()
    second.shutdown()
    for name in ("first", "second"):
        cluster.run("volume", "wake", name)
        cluster.wait_for_volume(name, offloaded_bytes=0)
    cluster.stop()
    cluster.start()
    first, second = cluster.connect("first"), cluster.connect("second")
    verify_volume(first, first_indexes)
    verify_volume(second, second_indexes)

    reserved_bytes = cluster.get_volume("first")["reserved_bytes"]
    first.trim(first.get_size(), 0)
    wait_for_smaller_size(cluster, "first", "reserved_bytes", reserved_bytes // 2)
    cluster.wait_for_volume("second", is_out_of_space=False)
    more_indexes = fill_volume(second, range(352))
    assert len(more_indexes) > len(second_indexes)
    cluster.run("volume", "wake", "second")
    cluster.wait_for_volume("second", offloaded_bytes=0)
    verify_volume(first, [])
    verify_volume(second, more_indexes)


@pytest.mark.sanitize
def test_snapshot_clone_and_repair_take_only_the_written_space(start_cluster):
    cluster = start_cluster(
        nodes=4, disk_profile="passthrough", settings={"policy.overcommit_ratio": 2}
    )
    cluster.create_volume("share", "4G")
    connection = cluster.connect("share")
    indexes = fill_volume(connection, range(0, 4096, 400))
    cluster.run("snapshot", "create", "share@once")
    cluster.run("volume", "clone", "share@once", "clone")
    cluster.wait_for_volume("clone", uncopied_clone_bytes=0)
    wait_until(lambda: cluster.get_volume("clone")["reserved_bytes"] < 1024 * MIB, "it shrinks")
    verify_volume(cluster.connect("clone"), indexes)

    initial_bytes = cluster.get_volume("share")["snapshot_reserved_bytes"]
    for offset in range(0, 64 * MIB, MIB):
        connection.pwrite(b"x" * MIB, 2048 * MIB + offset)
    assert cluster.get_volume("share")["snapshot_reserved_bytes"] > 64 * MIB > initial_bytes
    connection.shutdown()
    cluster.run("snapshot", "revert", "share@once")
    cluster.wait_for_volume("share", is_reverting=False)
    cluster.run("snapshot", "delete", "share@once")
    wait_for_smaller_size(cluster, "share", "snapshot_reserved_bytes", initial_bytes + 1)

    node = cluster.get_volume("share")["homes"][0]
    cluster.run("node", "remove", node, "--destroyed")
    cluster.wait_for_volume("share", redundancy=2, is_migrating=False)
    verify_volume(cluster.connect("share"), indexes)
