"""Maintenance of nodes and disks under checked load."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.load import run_checked_load
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=4, policy="always-on")


def test_node_is_added_drained_and_removed(cluster):
    with run_checked_load(cluster.create_volume("share")):
        assert cluster.run_json("node", "add")["name"] == "n05"
        drained_node = cluster.get_volume("share")["homes"][0]
        assert cluster.run_json("node", "drain", drained_node)["home_count"] == 0
        cluster.run("node", "remove", drained_node)
        volume = cluster.get_volume("share")
        assert drained_node not in volume["homes"]
        assert volume["redundancy"] == 2

    cluster.stop()
    cluster.start()
    assert drained_node not in cluster.get_nodes()
    assert cluster.run_json("node", "add")["name"] == "n06"


def test_disk_is_replaced_by_an_empty_one(cluster):
    with run_checked_load(cluster.create_volume("share")):
        disk = max(cluster.run_json("disk", "list")["disks"], key=lambda disk: disk["home_count"])
        node, index = disk["node"], disk["index"]
        assert cluster.run_json("disk", "replace", node, index)["replacement"] == "ready"
        paths = list(Path(cluster.get_nodes()[node]["data_directory"]).glob(f"disk{index:02}.*"))
        assert paths
        for path in paths:
            path.unlink()
        cluster.run("node", "restart", node)
        assert cluster.run_json("disk", "replace", node, index, "--done")["replacement"] is None
        cluster.wait_for_volume("share", redundancy=2)


def test_only_destroyed_gives_up_the_last_copy_and_names_its_volume(start_cluster):
    settings = {"controller.reset_delay_seconds": 3600}
    cluster = start_cluster(nodes=5, policy="always-on", settings=settings)
    cluster.run("volume", "create", "share", "--size=64M", "--preallocate")
    first, second = cluster.get_volume("share")["homes"]
    for node in (first, second):
        cluster.run("node", "power-cut", node)
    assert "volumes: share" in cluster.run("node", "remove", first, exit_code=1).stderr
    assert not cluster.get_nodes()[first]["is_evacuating"]

    losses = cluster.run_json("node", "remove", first, "--destroyed")["volumes"]
    assert losses == [
        {"name": "share", "remaining_copies": 1, "working_copies": 0, "single_copy_bytes": 0}
    ]
    disks = [disk for disk in cluster.run_json("disk", "list")["disks"] if disk["node"] == second]
    index = max(disks, key=lambda disk: disk["home_count"])["index"]
    output = cluster.run("disk", "replace", second, index, "--destroyed").stdout
    assert "Volume share has lost data" in output


def test_destroyed_needs_consent_if_the_repair_does_not_fit(start_cluster):
    cluster = start_cluster(nodes=2, policy="always-on")
    cluster.create_volume("share", size=64 * 2**20)
    assert "requires --destroyed" in (
        cluster.run("node", "remove", "n02", "--allow-single-copy", exit_code=2).stderr
    )
    refusal = cluster.run("node", "remove", "n02", "--destroyed", exit_code=1).stderr
    assert "64M would keep a single copy" in refusal and "volumes: share" in refusal
    assert cluster.get_nodes()["n02"]["power_state"] == "on"

    output = cluster.run("node", "remove", "n02", "--destroyed", "--allow-single-copy").stdout
    assert "64M of volume share keep a single copy" in output


def test_undrain_fails_a_waiting_removal(cluster):
    cluster.create_volume("share")
    node = cluster.get_volume("share")["homes"][0]
    cluster.run("power", "emergency", "--deadline", 600)
    with ThreadPoolExecutor() as executor:
        removal = executor.submit(cluster.run, "node", "remove", node, exit_code=1)
        wait_until(lambda: cluster.get_nodes()[node]["is_removal_pending"], "the removal is stored")
        cluster.run("node", "undrain", node)
    assert "cancelled" in removal.result().stderr
    assert not cluster.get_nodes()[node]["is_removal_pending"]


def test_rolling_restart_causes_no_client_error(cluster):
    old_process_ids = {node["pid"] for node in cluster.get_nodes().values()}
    with run_checked_load(cluster.create_volume("first"), cluster.create_volume("second")):
        cluster.run("node", "rolling-restart")
    assert not old_process_ids & cluster.list_process_ids()
    assert {node["power_state"] for node in cluster.get_nodes().values()} == {"on"}


def test_node_rejoins_after_a_power_cut(cluster):
    with run_checked_load(cluster.create_volume("share")):
        manager = cluster.get_volume("share")["manager"]
        process_id = cluster.get_process_id(manager)
        cluster.run("node", "power-cut", manager)
        assert process_id not in cluster.list_process_ids()
        assert cluster.run_json("node", "restart", manager)["power_state"] == "on"
