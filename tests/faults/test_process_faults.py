"""Crashes, pauses and power cuts under recorded load."""

import random
import time

import nbd
import pytest

from harness.cluster import MIB
from harness.faults import (
    FAILOVER_SECONDS,
    cut_cluster_power,
    inject_fault,
    interrupt_processes,
    pause_processes,
)
from harness.load import run_checked_load

ETCD_MEMBERS = ("etcd1", "etcd2", "etcd3")
CONTROLLERS = ("controller1", "controller2")


@pytest.mark.parametrize("fault", ["kill", "pause", "power-cut"])
def test_failure_of_a_manager_a_logger_and_a_home_causes_no_error(
    cluster, uris, cold_volume, fault
):
    with run_checked_load(*uris):
        for role in ("manager", "loggers", "homes"):
            cold_volume.overwrite_contents()
            nodes = cold_volume.get_status()[role]
            with inject_fault(cluster, fault, nodes if role == "manager" else nodes[0]):
                cold_volume.verify_contents()
                cold_volume.overwrite_contents()
            cold_volume.wait_for_reclaim()
            cold_volume.verify_contents()


def test_power_cut_of_a_manager_and_all_its_loggers_loses_nothing(cluster, uris):
    with run_checked_load(*uris, rate=1000):
        time.sleep(1)
        volume = cluster.get_volume("v0")
        interrupt_processes(cluster, "power-cut", volume["manager"], *volume["loggers"])


@pytest.mark.sanitize
def test_power_cuts_of_the_whole_cluster_lose_nothing(cluster, uris, cold_volume):
    with run_checked_load(*uris, rate=500, allows_errors=True):
        for _ in range(3):
            cold_volume.overwrite_contents()
            cut_cluster_power(cluster)
            cluster.start()
            cold_volume.verify_contents()
    cold_volume.wait_for_reclaim()
    cold_volume.verify_contents()


def test_direct_io_and_cache_bypass_return_the_latest_data_across_crashes(start_cluster):
    settings = {"node.cache_size": "8M", "disk.log_capacity": "64M"}
    cluster = start_cluster(
        nodes=4, disk_profile="passthrough", policy="always-on", settings=settings
    )
    contents = bytearray(16 * MIB)
    cluster.create_volume("share", len(contents))
    connection = cluster.connect("share")
    generator = random.Random(1)

    def draw_range():
        length = generator.choice([512, 4096, 128 * 1024, 129 * 1024, MIB])
        return generator.randrange(0, len(contents) - length, 512), length

    with run_checked_load(cluster.create_volume("v0")):
        for fault in ("kill", "power-cut"):
            for _ in range(200):
                offset, length = draw_range()
                data = generator.choice([bytes, generator.randbytes])(length)
                connection.pwrite(data, offset)
                contents[offset : offset + length] = data
                offset, length = draw_range()
                is_current = connection.pread(length, offset) == contents[offset : offset + length]
                assert is_current, f"offset={offset} length={length}"
            volume = cluster.get_volume("share")
            interrupt_processes(cluster, fault, volume["manager"], *volume["loggers"])
    cluster.wait_for_volume("share", offloaded_bytes=0)
    is_intact = connection.pread(len(contents), 0) == contents
    assert is_intact


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("processes", [ETCD_MEMBERS, CONTROLLERS], ids=["etcd", "controllers"])
def test_io_continues_without_the_control_plane(cluster, uris, fault, processes):
    connection = cluster.connect("v0")
    connection.pwrite(b"a" * 4096, 0)
    with run_checked_load(*uris[1:]):
        with inject_fault(cluster, fault, *processes):
            time.sleep(FAILOVER_SECONDS)
            connection.pwrite(b"b" * 512, 0)
            assert connection.pread(1024, 0) == b"b" * 512 + b"a" * 512
        with inject_fault(cluster, "kill", cluster.get_volume("v0")["manager"]):
            assert connection.pread(1024, 0) == b"b" * 512 + b"a" * 512


def test_manager_fails_over_while_a_controller_and_an_etcd_member_are_paused(
    cluster, uris, cold_volume
):
    with run_checked_load(*uris):
        for controller, etcd_member in zip(CONTROLLERS, ETCD_MEMBERS):
            manager = cold_volume.get_status()["manager"]
            with pause_processes(cluster, controller, etcd_member, manager):
                cold_volume.verify_contents()
                cold_volume.overwrite_contents()
            cold_volume.verify_contents()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_clients_move_between_failing_gateways(cluster, uris, fault):
    uris += [cluster.get_uri(f"v{index}", gateway_index=1) for index in range(len(uris))]
    with run_checked_load(*uris, arguments=["--timeout=2"], allows_errors=True):
        for gateway in ("gateway1", "gateway2"):
            interrupt_processes(cluster, fault, gateway)
            time.sleep(1)


def test_paused_gateway_does_not_replay_a_write_after_its_client_has_moved(cluster):
    cluster.create_volume("share")
    old_connection = cluster.connect("share")
    old_connection.pwrite(b"a" * 512, 0)
    with pause_processes(cluster, "gateway1"):
        cookie = old_connection.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * 512)), 0)
        new_connection = cluster.connect("share", gateway_index=1)
        new_connection.pwrite(b"c" * 512, 0)
    with pytest.raises(nbd.Error):
        while not old_connection.aio_command_completed(cookie):
            old_connection.poll(-1)
    assert new_connection.pread(512, 0) == b"c" * 512
