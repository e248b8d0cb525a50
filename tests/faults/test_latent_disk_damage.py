"""Damage to the files of a running node that no client request exposes."""

import os
import time
from datetime import datetime

import pytest

from harness.commands import run_program
from harness.faults import (
    get_data_directory,
    inject_fault,
    list_data_extents,
    wait_for_redundancy,
)
from harness.old_release import has_live_log_records
from harness.waiting import wait_until

SETTINGS = {"disk.capacity": "1G", "node.scrub_period_seconds": 1000, "node.cache_size": 0}
SECTOR = b"a" * 512


def find_sector(path):
    """Return the offset of SECTOR in the sparse file at path, or None."""
    with path.open("rb") as file:
        for extent in list(list_data_extents(file.fileno())):
            offset = os.pread(file.fileno(), len(extent), extent.start).find(SECTOR)
            if offset >= 0:
                return extent.start + offset
    return None


def wait_for_scrub(cluster):
    start_time = time.time()

    def is_verified():
        scrub = cluster.get_status()["scrub"]
        if scrub["unknown_disk_count"] or not scrub["oldest_verification"]:
            return False
        return datetime.fromisoformat(scrub["oldest_verification"]).timestamp() > start_time

    wait_until(is_verified, "every copy is verified")


def assert_data_survives_erasure(cluster, erased_node):
    """After a scrub, erase the disks of erased_node during a power cut of all nodes."""
    wait_for_scrub(cluster)
    wait_for_scrub(cluster)  # The manager has now reported what the first one found.
    wait_for_redundancy(cluster)
    directory = get_data_directory(cluster, erased_node)
    with inject_fault(cluster, "power-cut", *cluster.get_nodes()):
        for path in directory.glob("disk*"):
            path.unlink()
    assert cluster.connect("data").pread(len(SECTOR), 0) == SECTOR


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs a loop device")
def test_scrub_reads_the_medium_below_the_page_cache(start_cluster, tmp_path):
    cluster = start_cluster(
        nodes=2, disks_per_node=1, time_scale=100, policy="always-on", settings=SETTINGS
    )
    directory, image_path = get_data_directory(cluster, "n01"), tmp_path / "medium"
    cluster.stop()
    run_program("mkfs.ext4", "-q", "-d", directory, image_path, "2G")
    run_program("mount", "-o", "loop", image_path, directory)
    try:
        cluster.start()
        cluster.create_volume("data", "4M")
        cluster.connect("data").pwrite(SECTOR, 0)
        wait_until(
            lambda: find_sector(next(directory.glob("disk*.homes"))), "the write is reclaimed"
        )
        wait_until(lambda: not has_live_log_records(cluster), "the logs are empty")
        wait_for_scrub(cluster)
        with image_path.open("r+b", buffering=0) as image:
            while offset := find_sector(image_path):
                os.pwrite(image.fileno(), b"b" * len(SECTOR), offset)
        wait_until(lambda: find_sector(image_path), "the sector is rewritten")
    finally:
        cluster.stop()
        run_program("umount", "--lazy", directory)
        image_path.unlink()


def test_scrub_replaces_a_damaged_log_record(start_cluster):
    cluster = start_cluster(
        nodes=6, disks_per_node=2, time_scale=100, policy="offload", settings=SETTINGS
    )
    cluster.create_volume("data", "4M")
    cluster.run("volume", "sleep", "data")
    cluster.connect("data").pwrite(SECTOR, 0)
    (_, damaged_path), (other_node, _) = [
        (node, path)
        for node in cluster.get_nodes()
        for path in get_data_directory(cluster, node).glob("disk*.log")
        if find_sector(path)
    ]
    with damaged_path.open("r+b") as file:
        os.pwrite(file.fileno(), b"?", find_sector(damaged_path))
    assert_data_survives_erasure(cluster, other_node)


def test_deleted_home_file_is_rebuilt(start_cluster):
    cluster = start_cluster(
        nodes=4, disks_per_node=1, time_scale=100, policy="always-on", settings=SETTINGS
    )
    cluster.create_volume("data", "4M")
    cluster.connect("data").pwrite(SECTOR, 0)
    cluster.run("volume", "wake", "data")
    cluster.wait_for_volume("data", offloaded_bytes=0)
    damaged_node, other_node = cluster.get_volume("data")["homes"]
    (get_data_directory(cluster, damaged_node) / "disk00.homes").unlink()
    assert_data_survives_erasure(cluster, other_node)
