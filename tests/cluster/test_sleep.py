"""The sleep cycle, and the failures that operators report about spin-down in other systems."""

import random
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.cluster import KIB, MIB
from harness.commands import run_program
from harness.waiting import wait_until

SPINNING_STATES = {"active", "idle"}


def get_home_disks(cluster, volume_name):
    nodes = cluster.get_nodes()
    homes = cluster.run_json("volume", "explain", volume_name)["disks"]
    assert homes
    return [nodes[home["node"]]["disks"][home["index"]] for home in homes]


def get_home_states(cluster, volume_name):
    return [disk["state"] for disk in get_home_disks(cluster, volume_name)]


def get_spin_up_counts(cluster, volume_name):
    return [disk["spin_up_count"] for disk in get_home_disks(cluster, volume_name)]


def create_sleeping_volume(cluster, size="256M"):
    cluster.create_volume("share", size, "--preallocate")
    assert cluster.run_json("volume", "sleep", "share")["state"] == "sleeping"
    assert set(get_home_states(cluster, "share")) == {"standby"}
    return cluster.connect("share")


@pytest.mark.sanitize
def test_sleep_cycle_with_manager_failover(start_cluster):
    time_scale = 5
    cluster = start_cluster(policy="offload", disks_per_node=4, time_scale=time_scale)
    connection = create_sleeping_volume(cluster)
    spin_up_counts = get_spin_up_counts(cluster, "share")

    data = random.randbytes(64 * KIB)
    connection.pwrite(data, 0)
    volume = cluster.get_status()["volumes"][0]
    assert volume["offloaded_bytes"] == len(data)
    nodes = cluster.get_nodes()
    assert sum(nodes[name]["live_log_bytes"] >= len(data) for name in volume["loggers"]) >= 2
    assert connection.pread(len(data), 0) == data
    assert get_spin_up_counts(cluster, "share") == spin_up_counts

    cluster.kill_process(volume["manager"])
    assert connection.pread(len(data), 0) == data
    assert cluster.get_volume("share")["manager"] != volume["manager"]
    assert get_spin_up_counts(cluster, "share") == spin_up_counts
    cluster.run("node", "restart", volume["manager"])

    start_time = time.monotonic()
    assert connection.pread(4 * KIB, 128 * MIB) == bytes(4 * KIB)
    assert time.monotonic() - start_time >= 10 / time_scale
    assert sum(get_spin_up_counts(cluster, "share")) > sum(spin_up_counts)

    cluster.wait_for_volume("share", offloaded_bytes=0)
    wait_until(
        lambda: not any(node["live_log_bytes"] for node in cluster.get_nodes().values()),
        "the logs are empty",
    )
    assert connection.pread(len(data), 0) == data


@pytest.mark.parametrize(("time_scale", "cycle_count"), [(1, 1), (100, 5)])
def test_write_right_after_sleep_is_offloaded_to_other_nodes(
    start_cluster, time_scale, cycle_count
):
    cluster = start_cluster(nodes=10, disks_per_node=4, time_scale=time_scale)
    cluster.create_volume("share", "1G")
    connection = cluster.connect("share")
    connection.pwrite(random.randbytes(MIB), 0)
    for _ in range(cycle_count):
        cluster.run("volume", "wake", "share")
        cluster.run("volume", "sleep", "share")
        connection.pwrite(random.randbytes(MIB), 0)
        time.sleep(1)  # Any status request would make the manager refresh its view.
        volume = cluster.get_status()["volumes"][0]
        assert volume["offloaded_bytes"] == MIB
        assert set(volume["loggers"]).isdisjoint(volume["homes"])


def test_monitoring_and_idle_clients_wake_no_disk_and_keep_none_awake(start_cluster):
    cluster = start_cluster(policy="offload", disks_per_node=4)
    uri = cluster.create_volume("share")
    connection = cluster.connect("share")
    connection.pwrite(random.randbytes(MIB), 0, nbd.CMD_FLAG_FUA)
    headers = {"Authorization": f"Bearer {cluster.get_token('read-only')}"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def observe_home_states():
        leader_url = cluster.get_status()["leader_url"]
        for path in ("/", "/metrics", "/v1/events", "/v1/disks", "/v1/power/report"):
            opener.open(urllib.request.Request(leader_url + path, headers=headers)).close()
        run_program("nbdinfo", "--map", uri)
        connection.flush()
        return set(get_home_states(cluster, "share"))

    wait_until(lambda: observe_home_states() == {"standby"}, "the homes are in standby")
    spin_up_counts = get_spin_up_counts(cluster, "share")
    for _ in range(20):
        assert observe_home_states() == {"standby"}
    assert get_spin_up_counts(cluster, "share") == spin_up_counts


def test_read_outlasts_a_spin_up_that_exceeds_the_failure_timeout(start_cluster):
    cluster = start_cluster(policy="offload", disks_per_node=4, time_scale=1)
    connection = create_sleeping_volume(cluster)
    observed_states = set()
    with ThreadPoolExecutor() as executor:
        read = executor.submit(connection.pread, 4 * KIB, 0)
        while not read.done():
            observed_states.update(get_home_states(cluster, "share"))
            time.sleep(0.5)
    assert read.result() == bytes(4 * KIB)
    assert "spinning_up" in observed_states
    assert "failed" not in observed_states | set(get_home_states(cluster, "share"))


def test_disks_of_a_volume_wake_in_parallel(start_cluster):
    cluster = start_cluster(policy="offload", disks_per_node=4, time_scale=2)
    cluster.create_volume("share", "64G")
    cluster.run("volume", "sleep", "share")
    # A home that shares its disk with an open log keeps spinning.
    standby_count = get_home_states(cluster, "share").count("standby")
    assert standby_count >= 6
    with ThreadPoolExecutor() as executor:
        wake = executor.submit(cluster.run, "volume", "wake", "share")
        wait_until(
            lambda: get_home_states(cluster, "share").count("spinning_up") == standby_count,
            "all homes are spinning up at once",
        )
    wake.result()
    assert set(get_home_states(cluster, "share")) <= SPINNING_STATES


def test_reported_power_state_is_real_after_restarts(start_cluster):
    time_scale = 10
    cluster = start_cluster(policy="offload", disks_per_node=4, time_scale=time_scale)
    connection = create_sleeping_volume(cluster)
    cluster.run("node", "restart", cluster.get_volume("share")["homes"][0])
    wait_until(
        lambda: set(get_home_states(cluster, "share")) == {"standby"},
        "the disks have spun down after the boot",
    )
    for name in ("controller1", "controller2", "bmc"):
        cluster.kill_process(name)
    cluster.start()

    disks = get_home_disks(cluster, "share")
    assert {(disk["state"], disk["watts"]) for disk in disks} == {("standby", 2.0)}
    start_time = time.monotonic()
    connection.pread(4 * KIB, 0)
    assert time.monotonic() - start_time >= 10 / time_scale
    assert set(get_home_states(cluster, "share")) & SPINNING_STATES


def test_periodic_reader_cannot_exhaust_the_start_stop_budget(start_cluster):
    time_scale = 200
    read_interval_seconds = 4 * 60 / time_scale
    daily_cycle_budget = 12
    cluster = start_cluster(time_scale=time_scale, settings={"node.cache_size": 0})
    cluster.create_volume("share", "256M", "--preallocate")
    connection = cluster.connect("share")
    for index in range(3 * daily_cycle_budget):
        connection.pread(4 * KIB, index * 4 * MIB)
        time.sleep(read_interval_seconds)
    disks = cluster.run_json("disk", "list")["disks"]
    assert max(disk["spin_up_count"] for disk in disks) < daily_cycle_budget


def test_slot_stays_off_through_a_boot_and_a_read_powers_it_on(start_cluster):
    cluster = start_cluster(settings={"disk.slot_power_control": "true", "node.cache_size": 0})
    cluster.create_volume("share", "256M", "--preallocate")
    handle = cluster.connect("share")
    handle.pwrite(b"x" * MIB, 0)
    cluster.run("volume", "sleep", "share")

    def are_slots_off():
        return set(get_home_states(cluster, "share")) == {"off"}

    wait_until(are_slots_off, "the slots of the homes are off")
    assert {disk["watts"] for disk in get_home_disks(cluster, "share")} == {0.1}
    counts = get_spin_up_counts(cluster, "share")
    home = cluster.run_json("volume", "explain", "share")["disks"][0]
    assert home["state"] == "off"

    with ThreadPoolExecutor() as executor:
        restart = executor.submit(cluster.run, "node", "restart", home["node"])
        wait_until(lambda: cluster.get_nodes()[home["node"]]["watts"] >= 120, "the server boots")
        assert get_spin_up_counts(cluster, "share")[0] == counts[0]
        restart.result()
    assert get_spin_up_counts(cluster, "share")[0] > counts[0]
    wait_until(are_slots_off, "the slots of the homes are off again")
    assert handle.pread(2 * MIB, 0) == b"x" * MIB + bytes(MIB)


def test_sleep_of_a_reduced_volume_records_no_wake_up(start_cluster):
    cluster = start_cluster()
    cluster.create_volume("share")
    cluster.wait_for_volume("share", state="reduced")
    cluster.connect("share").pwrite(b"x" * 4096, 0)
    cluster.run("volume", "sleep", "share")
    reasons = [event["reason"] for event in cluster.run_json("events")["events"]]
    assert "put to sleep by command" in reasons
    assert "woken by command" not in reasons
