"""Snapshots stall neither the writes of their volume nor other volumes."""

import random
import subprocess
import time

import nbd

from harness.cluster import KIB, MIB
from harness.commands import BINARY
from harness.exports import read_export, write_bytes
from harness.waiting import wait_until

GIB = 1024 * MIB
UNIT_SIZE = 64 * KIB
ARCHIVE_SIZE = 16 * MIB
DATABASE_NAMES = [f"database{index}" for index in range(8)]
BLOCK = b"b" * 4 * KIB
# The client timeout of docs/guides/clients.md for a volume with a powered home.
CLIENT_TIMEOUT_SECONDS = 30
PRESERVATION_REASON = "old data is preserved"


def start_write(connection, offset):
    return connection.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(BLOCK)), offset)


def wait_for_reply(connection, cookie):
    """Return False if the request has no reply within CLIENT_TIMEOUT_SECONDS."""
    deadline = time.monotonic() + CLIENT_TIMEOUT_SECONDS
    while not connection.aio_command_completed(cookie):
        if time.monotonic() > deadline:
            return False
        connection.poll(100)
    return True


def wait_for_reclaim(cluster, name):
    cluster.run("volume", "wake", name)
    cluster.wait_for_volume(name, offloaded_bytes=0)


def list_disks(cluster):
    return cluster.run_json("disk", "list")["disks"]


def get_max_log_fill_fraction(cluster):
    return max(disk["log_fill_fraction"] for disk in list_disks(cluster))


def create_volumes(cluster):
    """Create DATABASE_NAMES on two pairs of nodes, and `archive` on the third pair."""
    for name in DATABASE_NAMES:
        cluster.create_volume(name, "5G", "--class=latency")
    cluster.create_volume("archive", ARCHIVE_SIZE, "--class=archive")
    write_bytes(cluster, "archive", b"a" * ARCHIVE_SIZE)
    wait_for_reclaim(cluster, "archive")


def power_off_archive(cluster):
    """Set a cap of two machines, both of which DATABASE_NAMES need."""
    cluster.run("volume", "sleep", "archive")
    cluster.run("power", "cap", "--machines=2")
    homes = cluster.get_volume("archive")["homes"]
    wait_until(
        lambda: all(cluster.get_nodes()[home]["power_state"] == "off" for home in homes),
        f"the homes {homes} of archive are off",
    )


def test_writes_are_offloaded_after_a_backup(start_cluster, tmp_path):
    # 1/32 of disk.log_capacity corresponds to 120 pending units.
    cluster = start_cluster(
        settings={"disk.log_capacity": "256M", "manager.request_timeout_seconds": 86400}
    )
    create_volumes(cluster)
    cluster.run("backup", "create", "archive", "--to", tmp_path)
    power_off_archive(cluster)

    connection = cluster.connect("archive")
    for offset in range(0, ARCHIVE_SIZE, UNIT_SIZE):
        if not wait_for_reply(connection, start_write(connection, offset)):
            assert PRESERVATION_REASON in cluster.get_volume("archive")["blocked_reason"]
            assert get_max_log_fill_fraction(cluster) < 0.5
            raise AssertionError(f"the write to unit {offset // UNIT_SIZE} timed out")


def test_write_passes_the_reads_of_its_connection_that_wait_for_a_boot(start_cluster):
    cluster = start_cluster(
        settings={"node.cache_size": 0, "manager.request_timeout_seconds": 86400}
    )
    create_volumes(cluster)
    power_off_archive(cluster)

    connection = cluster.connect("archive")
    read_count = 3000
    for _ in range(read_count):
        connection.aio_pread(nbd.Buffer(512), ARCHIVE_SIZE - 512)
    assert wait_for_reply(connection, start_write(connection, 0))
    assert connection.aio_in_flight() == read_count


def test_trims_of_unallocated_space_do_not_stall_a_write(start_cluster):
    # The trims cause 8,192 batches of commits, whose duration the simulated rotation determines.
    cluster = start_cluster(
        nodes=4,
        time_scale=1,
        policy="always-on",
        settings={"disk.capacity": "2T", "disk.log_capacity": "1G", "disk.rotation_rpm": 3600},
    )
    cluster.create_volume("share", "1T")
    connection = cluster.connect("share")
    connection.pwrite(BLOCK, 0)
    cluster.run("snapshot", "create", "share@base")

    for index in range(1, 9):
        connection.aio_trim(GIB, index * GIB)
    if not wait_for_reply(connection, start_write(connection, 0)):
        assert PRESERVATION_REASON in cluster.get_volume("share")["blocked_reason"]
        assert get_max_log_fill_fraction(cluster) < 0.5
        cluster.run("snapshot", "delete", "share@base")
        raise AssertionError("the write after 8 GiB of trims timed out")


def test_snapshot_is_readable_while_other_volumes_wait_for_their_homes(start_cluster):
    # The snapshot reads of a node share 1/64 of node.memory_size, or 8 MiB.
    cluster = start_cluster(
        settings={"node.memory_size": "512M", "manager.request_timeout_seconds": 86400}
    )
    create_volumes(cluster)
    cluster.run("snapshot", "create", *(f"{name}@base" for name in ["archive", *DATABASE_NAMES]))
    power_off_archive(cluster)
    manager = cluster.get_volume("archive")["manager"]
    name = next(name for name in DATABASE_NAMES if cluster.get_volume(name)["manager"] == manager)

    connection = cluster.connect(f"{name}@base")
    assert connection.pread(KIB, 0) == bytes(KIB)
    archive_connection = cluster.connect("archive@base")
    for offset in range(0, ARCHIVE_SIZE, MIB):
        archive_connection.aio_pread(nbd.Buffer(MIB), offset)
    wait_until(lambda: cluster.get_volume("archive")["blocked_reason"], "reads of archive wait")

    # Some reads of archive may still be in transit to its manager.
    for _ in range(50):
        if not wait_for_reply(connection, connection.aio_pread(nbd.Buffer(KIB), 0)):
            assert cluster.connect(name).pread(KIB, 0) == bytes(KIB)
            raise AssertionError(f"the read of {name}@base timed out")
        time.sleep(0.2)


def test_revert_completes_with_small_logs(start_cluster):
    cluster = start_cluster(nodes=4, disks_per_node=1, settings={"disk.log_capacity": "4M"})
    size = 16 * MIB
    generator = random.Random(1)
    contents = generator.randbytes(size)
    cluster.create_volume("data", size)
    write_bytes(cluster, "data", contents)
    cluster.run("snapshot", "create", "data@old")

    for round_index in range(8):
        write_bytes(cluster, "data", generator.randbytes(size))
        cluster.run("snapshot", "create", "data@new")
        # The revert must preserve the last unit of each 2 MiB for data@new.
        connection = cluster.connect("data")
        for offset in range(0, size, 2 * MIB):
            connection.trim(2 * MIB - UNIT_SIZE, offset)
        connection.shutdown()
        wait_for_reclaim(cluster, "data")
        command = [BINARY, "snapshot", "revert", "data@old", "--dir", cluster.directory]
        try:
            subprocess.run(command, check=True, timeout=CLIENT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            fill_fraction = get_max_log_fill_fraction(cluster)
            assert fill_fraction > 0.9
            reason = cluster.get_volume("data")["blocked_reason"]
            raise AssertionError(f"revert timed out: {round_index=} {fill_fraction=} {reason=}")
        finally:
            cluster.run("snapshot", "delete", "data@new")
        assert read_export(cluster, "data") == contents
