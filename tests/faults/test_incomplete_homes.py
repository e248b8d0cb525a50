"""Partial homes supply the units that a damaged home lacks."""

import random

import nbd
import pytest

from harness.cluster import MIB
from harness.faults import get_data_directory, list_data_extents, pause_processes, replace_sectors
from harness.waiting import wait_until

DATA = random.Random(1).randbytes(MIB)
SETTINGS = {
    "controller.repair_delay_seconds": 30,
    "disk.log_capacity": "32M",
    "manager.lazy_reclaim_age_seconds": 1,
    "node.cache_size": 0,
}


def contains_sector(directory, sector):
    (path,) = directory.glob("disk*.homes")
    with path.open("rb", buffering=0) as file:
        for extent in list(list_data_extents(file.fileno())):
            file.seek(extent.start)
            if sector in file.read(min(len(extent), 128 * MIB)):
                return True
    return False


def start_incomplete_repair(start_cluster):
    """Return a cluster and the nodes of the damaged home, the failed home and the replacement."""
    cluster = start_cluster(
        nodes=4,
        disks_per_node=1,
        disk_profile="passthrough",
        policy="always-on",
        time_scale=10,
        settings=SETTINGS,
    )
    cluster.create_volume("data")
    cluster.connect("data").pwrite(DATA, 0)
    wait_until(lambda: cluster.get_volume("data")["used_bytes"] >= MIB, "a new report")
    cluster.wait_for_volume("data", offloaded_bytes=0)
    damaged_node, failed_node = cluster.get_volume("data")["homes"]
    replace_sectors(get_data_directory(cluster, damaged_node), DATA[:512], b"?" * 512)
    cluster.kill_process(failed_node)
    (replacement_node,) = wait_until(
        lambda: set(cluster.get_volume("data")["homes"]) - {damaged_node, failed_node},
        "a replacement is listed",
    )
    cluster.run("config", "set", "controller.repair_delay_seconds=3600")
    directory = get_data_directory(cluster, replacement_node)
    wait_until(lambda: contains_sector(directory, DATA[-512:]), "the last unit is copied")
    return cluster, damaged_node, failed_node, replacement_node


def wait_for_read_reply(cluster, offset, timeout_seconds):
    """Return whether a read at offset succeeds within timeout_seconds, or raise its error."""
    connection = cluster.connect("data")
    cookie = connection.aio_pread(nbd.Buffer(512), offset)
    while connection.aio_in_flight() > 0:
        if not connection.poll(timeout_seconds * 1000):
            return False
    return connection.aio_command_completed(cookie)


def test_unit_that_a_replacement_has_is_not_marked_as_lost(start_cluster):
    cluster, damaged_node, failed_node, replacement_node = start_incomplete_repair(start_cluster)
    offset = len(DATA) - 512
    replace_sectors(get_data_directory(cluster, damaged_node), DATA[offset:], b"?" * 512)
    # The pause orders the scan of the damaged home before the completion of the copy.
    with pause_processes(cluster, replacement_node):
        cluster.run("node", "remove", failed_node, "--destroyed")
        wait_for_read_reply(cluster, offset, 50)
    assert cluster.connect("data").pread(512, offset) == DATA[offset:]


def write_more_than_log_capacity(cluster):
    connection = cluster.connect("data")
    for index in range(80):
        connection.pwrite(b"x" * MIB, (1 + index % 16) * MIB)


def erase_homes(cluster, node):
    for path in get_data_directory(cluster, node).glob("disk*.homes"):
        path.unlink()


def test_failed_home_supplies_a_unit_after_its_replacement_is_erased(start_cluster):
    cluster, _, _, replacement_node = start_incomplete_repair(start_cluster)
    write_more_than_log_capacity(cluster)
    cluster.kill_process(replacement_node)
    erase_homes(cluster, replacement_node)
    cluster.start()
    assert cluster.connect("data").pread(len(DATA), 0) == DATA
    write_more_than_log_capacity(cluster)


def test_accept_loss_abandons_an_erased_partial_home(start_cluster):
    cluster, _, failed_node, _ = start_incomplete_repair(start_cluster)
    write_more_than_log_capacity(cluster)
    erase_homes(cluster, failed_node)
    cluster.start()
    wait_until(
        lambda: f"{failed_node} is empty" in cluster.get_volume("data")["blocked_reason"],
        "the erased home is reported",
    )
    cluster.connect("data").pwrite(b"y" * 512, 0)
    cluster.run("volume", "accept-loss", "data", "--allow-stale-reads")
    write_more_than_log_capacity(cluster)
    connection = cluster.connect("data")
    assert connection.pread(512, 0) == b"y" * 512
    with pytest.raises(nbd.Error, match="EIO"):
        connection.pread(512, 512)


def test_partial_write_to_a_damaged_unit_does_not_pin_the_logs(start_cluster):
    cluster, _, _, _ = start_incomplete_repair(start_cluster)
    cluster.connect("data").pwrite(b"y" * 512, 512)
    write_more_than_log_capacity(cluster)
    cluster.wait_for_volume("data", offloaded_bytes=0)
    cluster.start()
    assert cluster.connect("data").pread(len(DATA), 0) == DATA[:512] + b"y" * 512 + DATA[1024:]
