"""Disks that change their owner or index. This file runs only inside the guest."""

import os

from harness.cluster import MIB
from harness.commands import run_program, run_spindown
from harness.deployment import Deployment
from harness.ports import reserve_ports
from harness.waiting import wait_until
from test_scsi_debug import ScsiCluster, devices, get_error_file, get_wwn  # noqa: F401

ABORTED_START_STOP_UNIT = "2 -{count} 0x1b 0x0 0x0 0x2 0xb 0x4b 0x3"
# The margin with the labels, and the first superblocks.
HEADER_SIZE = 9 * MIB


def format_disks(paths):
    for path in paths:
        run_spindown("disk", "format", path, "--erase-cluster-data")


def start_cluster(deployment, first_paths, second_paths):
    format_disks([*first_paths, *second_paths])
    cluster = ScsiCluster(deployment)
    cluster.start_node("n01", first_paths)
    cluster.start_node("n02", second_paths)
    cluster.wait_for_nodes()
    return cluster


def stop_node(cluster, name):
    process = cluster.processes.pop(name)
    process.kill()
    process.wait()


def write_volume(cluster, size):
    """Create the volume `share`, and return the data in the first MiB of its homes."""
    cluster.run_json("volume", "create", "share", f"--size={size}")
    cluster.run_json("volume", "grant", "share", "vm1")
    data = os.urandom(MIB)
    cluster.deployment.connect("share").pwrite(data, 0)
    cluster.run_json("volume", "wake", "share")
    wait_until(
        lambda: not any(
            disk["live_log_bytes"] for disk in cluster.run_json("disk", "list")["disks"]
        ),
        "the logs are empty",
    )
    return data


def read_prefix(path, size):
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return file.read(size)


def test_formatted_disk_keeps_no_home_table(devices, tmp_path):  # noqa: F811
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
        with reserve_ports() as port, Deployment(tmp_path / name, port) as deployment:
            cluster = start_cluster(deployment, devices[:1], devices[1:2])
            assert read_prefix(devices[0], 16 * MIB).count(b"SPINHOME") == 0
            expected = write_volume(cluster, "1M")
            assert read_prefix(devices[0], 16 * MIB).count(b"SPINHOME") == 2
            assert deployment.connect("share").pread(MIB, 0) == expected


def test_disk_of_another_node_is_refused_and_unmodified(devices, deployment):  # noqa: F811
    cluster = start_cluster(deployment, devices[:2], devices[2:3])
    stop_node(cluster, "n01")
    run_program("sg_start", "--start", devices[0])  # The node can have stopped this unused disk.
    expected = hash(read_prefix(devices[0], HEADER_SIZE))
    format_disks(devices[3:4])
    process = cluster.start_node("n03", [devices[3], devices[0]])
    wait_until(
        lambda: process.poll() is not None or cluster.list_disks("n03", "state"),
        "n03 has exited or joined",
    )
    assert process.poll()
    assert hash(read_prefix(devices[0], HEADER_SIZE)) == expected


def test_unplugged_disk_regains_its_index_with_the_last_copy(devices, deployment):  # noqa: F811
    cluster = start_cluster(deployment, devices[:2], devices[2:3])
    expected = write_volume(cluster, "1M")
    other_index = cluster.list_disks("n01", "home_count").index(0)
    stop_node(cluster, "n01")
    stop_node(cluster, "n02")
    format_disks(devices[2:4])
    cluster.start_node("n01", [devices[other_index], devices[3]])
    wait_until(
        lambda: get_wwn(devices[3]) in cluster.list_disks("n01", "identity"),
        "the blank disk has an index",
    )
    cluster.start_node("n01", devices[:2])
    cluster.start_node("n02", devices[2:3])
    cluster.wait_for_nodes()
    assert cluster.list_disks("n01", "identity") == [*map(get_wwn, devices[:2])]
    assert deployment.connect("share").pread(MIB, 0) == expected


def test_aborted_power_commands_are_retried_and_then_probed(devices, deployment):  # noqa: F811
    cluster = start_cluster(deployment, devices[:2], devices[2:4])
    write_volume(cluster, "1M")
    index = cluster.list_disks("n01", "home_count").index(1)
    error_file = get_error_file(devices[index])

    def get_state():
        return cluster.list_disks("n01", "state")[index]

    error_file.write_text(ABORTED_START_STOP_UNIT.format(count=1))
    cluster.run_json("volume", "sleep", "share", exit_code=None)
    assert get_state() == "standby"

    # These errors exceed the retries of one command.
    error_file.write_text(ABORTED_START_STOP_UNIT.format(count=12))
    cluster.run_json("volume", "wake", "share", exit_code=None)
    wait_until(lambda: "disk_failed" in str(cluster.run_json("events")), "the disk has failed")
    wait_until(lambda: get_state() != "failed", "the disk returns")
