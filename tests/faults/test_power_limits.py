"""Sheds, caps and emergencies combined with faults."""

import random
import time

import nbd
import pytest

from harness.cluster import KIB, MIB
from harness.faults import cut_cluster_power, list_running_nodes
from harness.load import run_checked_load
from harness.waiting import wait_until


def test_failure_of_the_only_powered_home_exchanges_servers_within_the_cap(start_cluster):
    cluster = start_cluster(nodes=8, policy="always-on", settings={"node.cache_size": 0})
    uris = [cluster.create_volume(f"v{index}", "64M", "--preallocate") for index in range(8)]
    with run_checked_load(*uris):
        max_machines = cluster.run_json("power", "shed", "30%")["powered_after"]
        running_nodes = list_running_nodes(cluster)
        volume = next(
            volume
            for volume in cluster.get_status()["volumes"]
            if len(running_nodes.intersection(volume["homes"])) == 1
        )
        (home,) = running_nodes.intersection(volume["homes"])
        connection = cluster.connect(volume["name"])
        cluster.kill_process(home)
        cookie = connection.aio_pread(nbd.Buffer(512), volume["size_bytes"] - 512)
        while not connection.aio_command_completed(cookie):
            assert len(list_running_nodes(cluster)) <= max_machines
            connection.poll(200)


def test_both_servers_of_a_cap_restart_after_failing_together(start_cluster):
    cluster = start_cluster(nodes=6)
    with run_checked_load(cluster.create_volume("share", "64M")):
        cluster.run("power", "cap", "--machines=2")
        names = list_running_nodes(cluster)
        for name in names:
            cluster.run("node", "power-cut", name)
        for name in names:
            cluster.run("node", "restart", name)
        assert list_running_nodes(cluster) == names


def test_full_logs_under_a_cap_refuse_writes_and_keep_the_acknowledged_ones(start_cluster):
    settings = {"disk.log_capacity": "256K", "manager.request_timeout_seconds": 100}
    cluster = start_cluster(nodes=3, policy="always-on", settings=settings)
    cluster.create_volume("share", "64M", "--replicas=3")
    cluster.run("power", "cap", "--machines=2")
    connection = cluster.connect("share")
    generator = random.Random(1)
    acknowledged = b""
    with pytest.raises(nbd.Error) as failure:
        while len(acknowledged) < 8 * MIB:
            data = generator.randbytes(4 * KIB)
            connection.pwrite(data, len(acknowledged))
            acknowledged += data
    assert failure.value.errno == "ENOSPC"
    assert len(list_running_nodes(cluster)) == 2
    assert connection.pread(len(acknowledged), 0) == acknowledged

    cluster.run("power", "restore")
    wait_until(lambda: len(list_running_nodes(cluster)) == 3, "every node has booted")
    cluster.wait_for_volume("share", offloaded_bytes=0)
    connection.pwrite(data, len(acknowledged))
    assert connection.pread(len(acknowledged) + len(data), 0) == acknowledged + data


def test_emergency_under_load_loses_nothing(cluster, uris, cold_volume):
    with run_checked_load(*uris, allows_errors=True):
        time.sleep(1)
        cold_volume.overwrite_contents()
        cluster.run("power", "emergency", "--deadline=600")
        assert not list_running_nodes(cluster)
        cut_cluster_power(cluster)
        cluster.start()
        cold_volume.verify_contents()
        cold_volume.overwrite_contents()
