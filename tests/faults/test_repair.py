"""Repairs from several partners under recorded load, and the space that is reserved for them."""

import itertools
import random
import shutil

import pytest

from harness.cluster import MIB
from harness.faults import get_data_directory, inject_fault, wait_for_redundancy
from harness.load import run_checked_load
from harness.waiting import wait_until

SETTINGS = {"disk.capacity": "256M", "disk.log_capacity": "32M", "node.cache_size": 0}
CHUNK_SIZE = 4 * MIB
# More than half of a disk, so that the volume has two partners.
CHUNK_COUNT = 36


def make_chunk(index):
    return random.Random(index).randbytes(CHUNK_SIZE)


def verify_contents(cluster):
    connection = cluster.connect("large")
    for index in range(CHUNK_COUNT):
        is_intact = connection.pread(CHUNK_SIZE, index * CHUNK_SIZE) == make_chunk(index)
        assert is_intact, index


def test_lost_server_and_lost_disk_are_repaired_from_two_partners(start_cluster):
    cluster = start_cluster(nodes=16, racks=4, disks_per_node=2, settings=SETTINGS)
    cluster.create_volume("large", CHUNK_COUNT * CHUNK_SIZE)
    connection = cluster.connect("large")
    for index in range(CHUNK_COUNT):
        connection.pwrite(make_chunk(index), index * CHUNK_SIZE)
    first_node, *partners = sorted(cluster.get_volume("large")["homes"])
    assert len(partners) == 2

    with run_checked_load(cluster.create_volume("busy", "16M")):
        directory = get_data_directory(cluster, first_node)
        cluster.kill_process(first_node)
        cluster.run("node", "remove", first_node, "--destroyed")
        shutil.rmtree(directory, ignore_errors=True)
        wait_until(lambda: first_node not in cluster.get_volume("large")["homes"], "the repair")
        wait_for_redundancy(cluster)

        # Only the repaired homes then have the runs of that disk.
        cluster.run("volume", "wake", "large")
        wait_until(lambda: cluster.get_nodes()[partners[0]]["power_state"] == "on", "the boot")
        path = get_data_directory(cluster, partners[0]) / "disk00.homes"
        with inject_fault(cluster, "kill", partners[0]):
            path.unlink()
        verify_contents(cluster)
        wait_for_redundancy(cluster)
    verify_contents(cluster)


def test_volumes_leave_space_for_the_repair_of_a_server(start_cluster):
    cluster = start_cluster(nodes=8, racks=4, disks_per_node=1, settings=SETTINGS)
    capacity = cluster.get_status()["capacity"]
    assert capacity["repair_reserve_bytes"] == capacity["total_bytes"] // 8
    assert capacity["unrepairable_racks"] == []
    cluster.run("volume", "create", "large", "--size", capacity["max_volume_bytes"], "--no-wait")

    command = ("volume", "create", "small", "--size", "32M", "--no-wait")
    assert "policy.reserve_repair_space=false" in cluster.run(*command, exit_code=1).stderr
    assert cluster.get_status()["capacity"]["unrepairable_racks"] == ["r1", "r2", "r3", "r4"]
    assert "not the repair of rack r1" in cluster.run("status").stdout

    cluster.run("config", "set", "policy.reserve_repair_space=false")
    wait_until(lambda: cluster.run(*command, exit_code=None).returncode == 0, "the creation")


class RepairDoesNotFit(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=RepairDoesNotFit, reason="repair-reserve-is-unusable")
def test_reserve_fits_the_repair_of_the_server_that_was_filled_last(start_cluster):
    settings = {"disk.capacity": "1G", "disk.log_capacity": "64M"}
    cluster = start_cluster(nodes=8, disks_per_node=1, settings=settings)
    for index in itertools.count():
        command = ("volume", "create", f"v{index}", "--size", "256M", "--no-wait")
        if (result := cluster.run(*command, exit_code=None)).returncode != 0:
            break
    assert "policy.reserve_repair_space=false" in result.stderr

    cluster.kill_process("n08")
    result = cluster.run("node", "remove", "n08", "--destroyed", exit_code=None)
    if "does not fit" in result.stderr:
        raise RepairDoesNotFit(result.stderr)
    assert result.returncode == 0, result.stderr
