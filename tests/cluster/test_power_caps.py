"""Sheds, caps and emergencies on real processes."""

import random
import time

import pytest

from harness.cluster import MIB
from harness.load import run_checked_load
from harness.waiting import wait_until


def count_running_nodes(cluster):
    process_ids = cluster.list_process_ids()
    return sum(node["pid"] in process_ids for node in cluster.get_nodes().values())


@pytest.mark.sanitize
def test_shed_ends_its_share_of_the_nodes_and_survives_controller_failover(start_cluster):
    cluster = start_cluster(nodes=20, policy="always-on")
    process_count = len(cluster.list_process_ids())
    with run_checked_load(*[cluster.create_volume(f"v{index}") for index in range(8)]):
        assert cluster.run_json("power", "shed", "30%", "--dry-run")["powered_after"] == 14
        assert count_running_nodes(cluster) == 20

        cluster.run("power", "shed", "30%")
        assert len(cluster.list_process_ids()) == process_count - 6
        cluster.run("power", "shed", "30%")
        assert count_running_nodes(cluster) == 14

        cluster.kill_process("controller1")
        cluster.kill_process("controller2")
        cluster.start()
        assert "hard, 14 machines" in cluster.run("status").stdout
        assert count_running_nodes(cluster) == 14

        cluster.run("power", "restore")
        wait_until(lambda: count_running_nodes(cluster) == 20, "every node has booted")


def test_unreachable_cap_goes_as_far_as_possible_and_names_the_obstacle(start_cluster):
    cluster = start_cluster()
    cluster.create_volume("share")
    connection = cluster.connect("share")
    connection.pwrite(b"x" * 4096, 0)
    result = cluster.run("power", "cap", "--machines=1", exit_code=1)
    assert "the cap cannot be met: " in result.stderr
    assert count_running_nodes(cluster) == 2
    cluster.run("power", "restore")
    assert connection.pread(4096, 0) == b"x" * 4096


def test_watt_cap_holds_until_it_expires(start_cluster):
    cluster = start_cluster(policy="always-on")
    cluster.create_volume("share")
    outcome = cluster.run_json("power", "cap", "--watts=550", "--expires-in=20")
    assert outcome["watts_after"] <= 550 < outcome["watts_before"]
    wait_until(lambda: count_running_nodes(cluster) == 6, "every node has booted")
    assert cluster.get_status()["power"]["cap"] is None


@pytest.mark.parametrize("should_stop_controllers", [False, True])
def test_cluster_returns_after_an_emergency(start_cluster, should_stop_controllers):
    cluster = start_cluster(time_scale=5)
    cluster.create_volume("share")
    data = random.randbytes(MIB)
    cluster.connect("share").pwrite(data, 0)

    cluster.run("power", "emergency", "--deadline=120")
    assert count_running_nodes(cluster) == 0
    if should_stop_controllers:
        cluster.stop()
    cluster.start()
    connection = cluster.connect("share")
    assert connection.pread(MIB, 0) == data
    connection.pwrite(data, MIB)


def test_emergency_holds_if_servers_are_off_before_the_controller_notices(start_cluster):
    cluster = start_cluster(time_scale=20)
    cluster.run("power", "emergency", "--deadline=30")
    time.sleep(3)
    assert count_running_nodes(cluster) == 0
    assert "emergency_ended" not in str(cluster.run_json("events"))


def test_emergency_outlasts_its_hold_time_only_with_renewals(start_cluster):
    cluster = start_cluster(time_scale=20, settings={"controller.emergency_hold_seconds": 10})
    cluster.run("power", "emergency", "--deadline=10")
    time.sleep(25)
    assert count_running_nodes(cluster) == 0

    cluster.run("power", "restore")
    cluster.run("power", "emergency", "--deadline=10", "--renewal=none")
    wait_until(lambda: count_running_nodes(cluster) > 0, "the emergency has expired")
