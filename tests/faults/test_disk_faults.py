"""Loss, rollback and corruption of one machine's disks under recorded load."""

import random
import re
import shutil
import signal

import nbd
import pytest

from harness.cluster import MIB
from harness.commands import run_program
from harness.faults import (
    end_processes,
    flip_bits,
    get_data_directory,
    inject_fault,
    list_running_nodes,
    pause_processes,
    replace_directory,
    replace_sectors,
    wait_for_redundancy,
)
from harness.load import run_checked_load
from harness.waiting import wait_until


def erase_nodes(cluster, *nodes):
    directories = [get_data_directory(cluster, node) for node in nodes]
    with inject_fault(cluster, "kill", *nodes):
        for directory in directories:
            shutil.rmtree(directory)


def wait_for_rebuild(cluster, cold_volume, node):
    message = rf"volume {cold_volume.get_status()['id']}: home \d+ on disk \d+ of {node} is lost"
    wait_until(
        lambda: re.search(message, "".join(cluster.read_logs().values())),
        f"the loss of the home on {node} is detected",
    )
    wait_for_redundancy(cluster)


@pytest.mark.sanitize
def test_each_home_in_turn_returns_empty_and_is_rebuilt(cluster, uris, cold_volume):
    cold_volume.truncate_logs()
    with run_checked_load(*uris):
        for node in cold_volume.get_status()["homes"]:
            erase_nodes(cluster, node)
            cold_volume.verify_contents()
            wait_for_rebuild(cluster, cold_volume, node)
    cold_volume.verify_contents()


def test_each_home_in_turn_is_rolled_back_and_rebuilt(cluster, uris, cold_volume, tmp_path):
    with run_checked_load(*uris):
        for node in cold_volume.get_status()["homes"]:
            cold_volume.wait_for_reclaim()
            directory = get_data_directory(cluster, node)
            with pause_processes(cluster, node):
                replace_directory(directory, tmp_path / "snapshot")
            cold_volume.overwrite_contents()
            cold_volume.truncate_logs()
            with inject_fault(cluster, "kill", node):
                replace_directory(tmp_path / "snapshot", directory)
            cold_volume.verify_contents()
            wait_for_rebuild(cluster, cold_volume, node)
    cold_volume.verify_contents()


def test_recovery_does_not_trust_a_rolled_back_logger(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, policy="always-on", settings={"node.cache_size": 0})
    cluster.create_volume("share")
    connection = cluster.connect("share")
    connection.pwrite(b"a" * 512, 0)
    nodes = cluster.get_nodes()
    rolled_back, partner = [name for name in nodes if nodes[name]["live_log_bytes"] > 0][:2]
    directory = get_data_directory(cluster, rolled_back)
    replace_directory(directory, tmp_path / "snapshot")
    connection.pwrite(b"b" * 512, 0)

    buffer = nbd.Buffer(512)
    with pause_processes(cluster, partner):
        for node in nodes.keys() - {partner}:
            cluster.kill_process(node)
        replace_directory(tmp_path / "snapshot", directory)
        for node in nodes.keys() - {partner}:
            cluster.run("node", "restart", node)
        cookie = connection.aio_pread(buffer, 0)
        wait_until(
            lambda: partner in (cluster.get_volume("share")["blocked_reason"] or ""),
            f"the recovery waits for {partner}",
        )
    while not connection.aio_command_completed(cookie):
        connection.poll(-1)
    assert buffer.to_bytearray() == b"b" * 512


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_bit_flips_on_one_machine_reach_no_client(cluster, uris, cold_volume, fault):
    generator = random.Random(1)
    with run_checked_load(*uris):
        node = cold_volume.get_status()["homes"][0]
        directory = get_data_directory(cluster, node)
        for _ in range(3):
            cold_volume.wait_for_reclaim()
            with inject_fault(cluster, fault, node):
                for path in sorted(directory.glob("disk*")):
                    flip_bits(path, generator)
            cold_volume.verify_contents()
            cold_volume.overwrite_contents()


def test_lost_writes_of_each_home_in_turn_are_repaired(cluster, cold_volume):
    for node in cold_volume.get_status()["homes"]:
        old_contents = cold_volume.expected_contents
        cold_volume.overwrite_contents()
        cold_volume.truncate_logs()
        directory = get_data_directory(cluster, node)
        with inject_fault(cluster, "kill", node):
            # The home's journal also holds the physical sector that truncate_logs partly wrote.
            replace_sectors(directory, cold_volume.expected_contents[4096:], old_contents[4096:])

        def is_detected():
            cold_volume.verify_contents()
            return f"of {node} has damaged sectors" in "".join(cluster.read_logs().values())

        wait_until(is_detected, f"the lost writes on {node} are detected")
        wait_for_redundancy(cluster)
        (other_home,) = set(cold_volume.get_status()["homes"]) - {node}
        erase_nodes(cluster, other_home)
        cold_volume.verify_contents()
        wait_for_rebuild(cluster, cold_volume, other_home)


def test_dead_node_is_removed_and_its_copies_are_rebuilt(cluster, uris, cold_volume):
    with run_checked_load(*uris):
        cold_volume.truncate_logs()
        for node in cold_volume.get_status()["homes"]:
            cluster.kill_process(node)
            wait_until(
                lambda: cluster.get_nodes()[node]["power_state"] == "failed", f"{node} has failed"
            )
            cluster.run("node", "remove", node)
            wait_for_redundancy(cluster)
    cold_volume.verify_contents()


def test_dead_home_is_replaced_before_full_logs_refuse_writes(start_cluster):
    settings = {
        "disk.log_capacity": "4M",
        "controller.reset_delay_seconds": 3600,
        "controller.repair_delay_seconds": 86400,
    }
    cluster = start_cluster(nodes=4, settings=settings)
    cluster.create_volume("share", "64M")
    connection = cluster.connect("share")
    cluster.kill_process(cluster.get_volume("share")["homes"][0])
    for index in range(64):
        connection.pwrite(bytes([index + 1]) * MIB, index * MIB)
    for index in range(64):
        assert set(connection.pread(MIB, index * MIB)) == {index + 1}


def test_read_fails_if_every_copy_is_destroyed(cluster, cold_volume):
    wait_until(
        lambda: not any(node["live_log_bytes"] for node in cluster.get_nodes().values()),
        "the logs are empty",
    )
    connection = cluster.connect(cold_volume.NAME)
    homes = cold_volume.get_status()["homes"]
    end_processes(cluster, {cluster.get_process_id(node) for node in homes}, signal.SIGKILL)
    for node in homes:
        shutil.rmtree(get_data_directory(cluster, node))
    # The homes may also be the volume's open log pair, in which case its recovery never ends.
    for node in homes:
        cluster.run("node", "restart", node)
    with pytest.raises(nbd.Error) as failure:
        connection.pread(cold_volume.SIZE, 0)
    assert failure.value.errno == "EIO"


@pytest.mark.parametrize("damage", ["erase", "roll-back"])
def test_loss_of_both_logs_fails_reads_until_it_is_accepted(start_cluster, tmp_path, damage):
    cluster = start_cluster(nodes=4, settings={"node.cache_size": 0})
    cluster.create_volume("share")
    connection = cluster.connect("share")
    connection.pwrite(b"a" * 1024, 0)
    cluster.run("volume", "sleep", "share")
    replace_directory(cluster.directory / "nodes", tmp_path / "snapshot")
    connection.pwrite(b"b" * 512, 0)

    nodes = sorted(list_running_nodes(cluster))
    end_processes(cluster, {cluster.get_process_id(node) for node in nodes}, signal.SIGKILL)
    for path in list((cluster.directory / "nodes").rglob("disk*.log")):
        path.unlink()
        if damage == "roll-back":
            source = tmp_path / "snapshot" / path.relative_to(cluster.directory / "nodes")
            run_program("cp", "--sparse=always", source, path)
    for node in nodes:
        cluster.run("node", "restart", node)
    with pytest.raises(nbd.Error) as failure:
        cluster.connect("share").pread(512, 0)
    assert failure.value.errno == "EIO"
    assert cluster.get_volume("share")["redundancy"] == 0
    error = cluster.run("cluster", "up", exit_code=1).stderr
    assert '"share"' in error and "volume accept-loss" in error

    cluster.run("volume", "accept-loss", "share", exit_code=2)
    cluster.run("volume", "accept-loss", "share", "--allow-stale-reads")
    connection.pwrite(b"c" * 512, 0)
    assert connection.pread(1024, 0) == b"c" * 512 + b"a" * 512
    wait_for_redundancy(cluster)
