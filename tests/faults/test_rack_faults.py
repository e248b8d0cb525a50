"""The loss of a whole rack of real processes."""

import shutil

import pytest

from harness.cluster import MIB
from harness.faults import get_data_directory, list_running_nodes, pause_processes
from harness.load import run_checked_load
from harness.waiting import wait_until

NO_SINGLE_RACK_DATA = {"volume_count": 0, "home_bytes": 0, "record_count": 0}
# The controller neither resets a killed node nor repairs a paused one during a test.
SETTINGS = {"controller.reset_delay_seconds": 3600, "controller.repair_delay_seconds": 86400}


def list_rack_nodes(cluster, rack):
    return [name for name, node in cluster.get_nodes().items() if node["rack"] == rack]


def destroy_rack(cluster, rack):
    nodes = list_rack_nodes(cluster, rack)
    directories = [get_data_directory(cluster, node) for node in nodes]
    for node in list_running_nodes(cluster).intersection(nodes):
        cluster.kill_process(node)
    for directory in directories:
        shutil.rmtree(directory)
    wait_until(
        lambda: all(cluster.get_nodes()[node]["power_state"] != "on" for node in nodes),
        f"the nodes of rack {rack} have failed",
    )
    for node in nodes:
        cluster.run("node", "remove", node, "--destroyed")


def wait_until_separated(cluster):
    wait_until(
        lambda: cluster.get_status()["single_rack"] == NO_SINGLE_RACK_DATA,
        "no data is in a single rack",
    )


@pytest.mark.parametrize("rack", ["r1", "r3"])
def test_loss_of_a_rack_loses_no_logged_write(start_cluster, rack):
    cluster = start_cluster(nodes=9, racks=3, disks_per_node=1, settings=SETTINGS)
    assert list_rack_nodes(cluster, "r2") == ["n04", "n05", "n06"]
    cluster.create_volume("database", "64M", "--replicas", 3, "--class", "latency")
    with run_checked_load(cluster.create_volume("share")):
        cluster.connect("database").pwrite(b"x" * MIB, 0)
        assert cluster.get_status()["single_rack"] == NO_SINGLE_RACK_DATA
        destroy_rack(cluster, rack)
        assert set(cluster.connect("database").pread(MIB, 0)) == set(b"x")
    wait_until_separated(cluster)


def test_writes_to_the_last_rack_are_reported_until_another_rack_returns(start_cluster):
    cluster = start_cluster(nodes=4, racks=2, policy="always-on", settings=SETTINGS)
    cluster.create_volume("share")
    with pause_processes(cluster, *list_rack_nodes(cluster, "r2")):
        cluster.connect("share").pwrite(b"x" * MIB, 0)
        wait_until(
            lambda: cluster.get_status()["single_rack"]["record_count"] > 0,
            "status reports the log records",
        )
        assert "log records of 1 volumes" in cluster.run("status").stdout
    wait_until_separated(cluster)
    destroy_rack(cluster, "r1")
    assert set(cluster.connect("share").pread(MIB, 0)) == set(b"x")


def test_racks_persist_and_added_nodes_join_them(start_cluster):
    cluster = start_cluster(nodes=2, racks=2, policy="always-on")
    cluster.stop()
    assert "2 labelled racks" in cluster.run("cluster", "up", "--racks=1", exit_code=1).stderr
    cluster.start()
    cluster.run("node", "add")
    assert list_rack_nodes(cluster, "r1") == ["n01", "n03"]
