"""Nodes that start on an empty directory, or on a copy of their directory."""

import shutil

import nbd
import pytest

from harness.commands import run_program, run_spindown
from harness.faults import get_data_directory, wait_for_redundancy
from harness.ports import reserve_ports
from harness.waiting import wait_until


def restart_homes_on_empty_directories(cluster, volume, output_directory):
    """Move the directories of the homes into output_directory, and return their original paths."""
    wait_until(
        lambda: not any(node["live_log_bytes"] for node in cluster.get_nodes().values()),
        "the logs are empty",
    )
    directories = [get_data_directory(cluster, node) for node in volume.get_status()["homes"]]
    cluster.stop()
    for directory in directories:
        shutil.move(directory, output_directory)
    cluster.start()
    with pytest.raises(nbd.Error) as failure:
        volume.verify_contents()
    assert failure.value.errno == "EIO"
    assert volume.get_status()["redundancy"] == 0
    return directories


def test_homes_on_empty_directories_serve_again_on_their_own(cluster, cold_volume, tmp_path):
    directories = restart_homes_on_empty_directories(cluster, cold_volume, tmp_path)
    cluster.stop()
    for directory in directories:
        shutil.rmtree(directory)
        shutil.move(tmp_path / directory.name, directory)
    cluster.start()
    cold_volume.verify_contents()
    wait_for_redundancy(cluster)


def test_accepted_loss_shows_no_copy_until_it_is_overwritten(cluster, cold_volume, tmp_path):
    restart_homes_on_empty_directories(cluster, cold_volume, tmp_path)
    cluster.run("volume", "accept-loss", cold_volume.NAME, "--allow-stale-reads")
    cluster.wait_for_volume(cold_volume.NAME, repair_bytes=0)
    assert cold_volume.get_status()["redundancy"] == 0
    cold_volume.overwrite_contents()
    wait_for_redundancy(cluster)
    cold_volume.verify_contents()


def test_copy_of_a_directory_does_not_displace_its_node(cluster, tmp_path):
    original = cluster.get_nodes()["n01"]
    run_program("cp", "-a", "--sparse=always", original["data_directory"], tmp_path / "copy")
    with open(f"/proc/{original['pid']}/cmdline") as command_file:
        arguments = command_file.read().split("\0")[1:-1]
    with reserve_ports() as port:
        for option, value in (("--dir", tmp_path / "copy"), ("--listen", f"127.0.0.1:{port}")):
            arguments[arguments.index(option) + 1] = value
        result = run_spindown(*arguments, exit_code=1)
    assert f"n01 is running at {original['address']}" in result.stderr
    assert cluster.get_nodes()["n01"]["pid"] == original["pid"]
