"""When the controller resets, boots and powers off servers, and the limits of that."""

import ctypes
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from harness.api import get_leader_process_name
from harness.commands import run_program
from harness.faults import pause_processes
from harness.standard_bmc import add_standard_server
from harness.waiting import wait_until

CLONE_NEWNET = 0x40000000
CLONE_NEWNS = 0x00020000
OPTIONS = {"disks_per_node": 1, "disk_profile": "passthrough", "policy": "always-on"}


class PromiseViolation(Exception):
    """Distinguishes the expected failure from a failed assertion in a test's setup."""


KNOWN_LIMIT = pytest.mark.xfail(strict=True, raises=PromiseViolation, reason="power-limits")


@pytest.fixture
def network_namespace():
    """Run the test's thread, and what it starts, in a new network namespace."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("creating a network namespace requires CAP_SYS_ADMIN")
        try:
            run_program("ip", "link", "set", "lo", "up")
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


def test_restart_does_not_boot_a_server_in_maintenance(start_cluster):
    cluster = start_cluster(nodes=3, disk_profile="passthrough", policy="always-on")
    cluster.run("node", "start-maintenance", "n03")
    wait_until(
        lambda: cluster.get_nodes()["n03"]["reason"] == "maintenance; it can be stopped",
        "n03 can be stopped",
    )
    cluster.run("node", "power-cut", "n03")
    wait_until(lambda: cluster.get_nodes()["n03"]["power_state"] != "on", "n03 has stopped")
    assert "end-maintenance" in cluster.run("node", "restart", "n03", exit_code=1).stderr
    node = cluster.get_nodes()["n03"]
    assert node["is_in_maintenance"]
    assert node["power_state"] in ("off", "failed")


def test_cap_keeps_one_of_two_homes_in_maintenance(start_cluster):
    settings = {"manager.lazy_reclaim_age_seconds": 1, "policy.shed_reserve_percent": 0}
    cluster = start_cluster(nodes=5, time_scale=30, settings=settings, **OPTIONS)
    cluster.create_volume("share", "16M")
    cluster.connect("share").pwrite(b"x" * 512, 0)
    cluster.wait_for_volume("share", offloaded_bytes=0)
    homes = cluster.get_volume("share")["homes"]
    cluster.run("power", "policy", "adaptive")
    for name in homes:
        cluster.run("node", "start-maintenance", name)
    cluster.run("volume", "sleep", "share", exit_code=None)
    cluster.run("power", "cap", "--machines=3")
    (node,) = [node for node in map(cluster.get_nodes().get, homes) if node["power_state"] == "on"]
    assert "can be stopped" not in node["reason"]
    assert cluster.connect("share").pread(512, 0) == b"x" * 512


def test_maintenance_keeps_a_home_whose_partner_has_failed(start_cluster):
    settings = {"manager.lazy_reclaim_age_seconds": 1, "controller.repair_delay_seconds": 90000}
    cluster = start_cluster(nodes=5, time_scale=30, settings=settings, **OPTIONS)
    cluster.create_volume("share", "16M")
    cluster.connect("share").pwrite(b"x" * 512, 0)
    cluster.wait_for_volume("share", offloaded_bytes=0)
    first, second = cluster.get_volume("share")["homes"]
    cluster.run("power", "policy", "offload")
    cluster.run("power", "cap", "--machines=5")
    cluster.run("volume", "sleep", "share", exit_code=None)
    process_id = cluster.get_process_id(second)
    os.kill(process_id, signal.SIGSTOP)
    try:
        wait_until(lambda: cluster.get_nodes()[second]["power_state"] == "failed", "a node failure")
        cluster.run("node", "start-maintenance", first)
        wait_until(
            lambda: "last powered home" in cluster.get_nodes()[first]["reason"],
            f"{first} is reported as the last powered home",
        )
        with pytest.raises(TimeoutError):
            wait_until(
                lambda: "can be stopped" in cluster.get_nodes()[first]["reason"],
                f"{first} can be stopped",
                5,
            )
    finally:
        os.kill(process_id, signal.SIGCONT)
    wait_until(
        lambda: "can be stopped" in cluster.get_nodes()[first]["reason"], f"{first} can be stopped"
    )


def test_emergency_ends_when_servers_boot_after_an_outage_of_their_bmc(start_cluster):
    # The servers are still shutting down when the BMC dies.
    settings = {"node.shutdown_seconds": 100, "node.boot_seconds": 1}
    cluster = start_cluster(nodes=3, time_scale=1, settings=settings, **OPTIONS)
    process_ids = {node["pid"] for node in cluster.get_nodes().values()}
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.run, "power", "emergency", "--deadline=5", exit_code=None)
        wait_until(lambda: not process_ids & cluster.list_process_ids(), "all nodes have exited")
        cluster.kill_process("bmc")
    cluster.run("power", "emergency", "--deadline=3", exit_code=1)  # The BMC does not answer.
    cluster.start()
    assert not cluster.get_status()["power"]["is_emergency"]


@pytest.mark.parametrize("should_replace_leader", [False, True])
def test_emergency_ends_when_a_failed_server_boots(start_cluster, should_replace_leader):
    cluster = start_cluster(nodes=2, **OPTIONS)
    with add_standard_server(cluster, "n03") as server:
        server.is_bmc_available = False
        server.process.send_signal(signal.SIGSTOP)  # An unpowered host answers no packet.
        cluster.run("power", "emergency", "--deadline=10", exit_code=1)
        if should_replace_leader:
            cluster.kill_process(get_leader_process_name(cluster))
        wait_until(lambda: cluster.get_nodes()["n03"]["power_state"] == "failed", "n03 has failed")
        cluster.run("power", "emergency", "--deadline=10", exit_code=1)
        assert cluster.get_status()["power"]["is_emergency"]
        server.is_bmc_available = True
        server.restart_node()
        wait_until(
            lambda: not cluster.get_status()["power"]["is_emergency"], "the emergency ends", 30
        )


def test_successor_continues_an_emergency_that_began_while_etcd_was_paused(start_cluster):
    cluster = start_cluster(nodes=3, **OPTIONS)
    wait_until(lambda: cluster.get_status()["standby_urls"], "a standby runs")
    leader_name = get_leader_process_name(cluster)
    with pause_processes(cluster, "etcd1", "etcd2", "etcd3"):
        cluster.run("power", "emergency", "--deadline=60")
        time.sleep(3)  # The standby fetches the emergency from the leader.
        cluster.send_signal(leader_name, signal.SIGSTOP)
    try:
        wait_until(
            lambda: cluster.run("node", "list", exit_code=None).returncode == 0, "a new leader"
        )
        assert cluster.get_status()["power"]["is_emergency"]
    finally:
        cluster.kill_process(leader_name)


def check_paused_node_is_not_reset(start_cluster, verdict, node_host="127.0.0.1"):
    cluster = start_cluster(nodes=2, settings={"controller.reset_delay_seconds": 1}, **OPTIONS)
    with add_standard_server(cluster, "n03", node_host) as server:
        chain = f"type filter hook input priority 0; tcp dport {server.node_port} {verdict};"
        run_program("nft", f"table inet firewall {{ chain input {{ {chain} }}; }}")
        server.process.send_signal(signal.SIGSTOP)
        # The next leader has no established connection to the node.
        for name in ("controller1", "controller2"):
            cluster.kill_process(name)
        cluster.run("cluster", "up", exit_code=None)
        wait_until(lambda: cluster.get_nodes()["n03"]["power_state"] == "failed", "n03 has failed")
        with suppress(TimeoutError):
            wait_until(lambda: server.reset_types, "a reset", 8)
            raise PromiseViolation(f"the live server got {server.reset_types}")

        run_program("nft", "delete table inet firewall")
        server.kill_node()
        wait_until(lambda: server.reset_types, "the server without a node is reset")


@pytest.mark.parametrize(
    "verdict", ["reject", pytest.param("reject with tcp reset", marks=KNOWN_LIMIT)]
)
def test_paused_node_behind_a_firewall_is_not_reset(network_namespace, start_cluster, verdict):
    check_paused_node_is_not_reset(start_cluster, verdict)


def test_node_that_a_peer_reaches_through_a_firewall_is_not_reset(network_namespace, start_cluster):
    cluster = start_cluster(nodes=2, settings={"controller.reset_delay_seconds": 1}, **OPTIONS)
    with (
        add_standard_server(cluster, "n03", group_id=1003) as server,
        add_standard_server(cluster, "n04", group_id=1004) as peer,
    ):
        chain = (
            "type filter hook output priority 0;"
            f"tcp dport {server.node_port} meta skgid != {peer.group_id} reject with tcp reset;"
            f"tcp sport != {server.node_port} meta skgid {server.group_id} reject with tcp reset;"
        )
        run_program("nft", f"table inet firewall {{ chain output {{ {chain} }}; }}")
        wait_until(lambda: cluster.get_nodes()["n03"]["power_state"] == "failed", "n03 has failed")
        with pytest.raises(TimeoutError):
            wait_until(lambda: server.reset_types, "a reset", 8)

        server.kill_node()
        wait_until(lambda: server.reset_types, "the server without a node is reset")


def test_refusal_by_an_unbound_address_causes_no_reset(network_namespace, start_cluster, tmp_path):
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text("::1 localhost\n127.0.0.1 localhost\n")

    def check_in_mount_namespace():
        assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
        run_program("mount", "--make-rprivate", "/")
        run_program("mount", "--bind", str(hosts_path), "/etc/hosts")
        check_paused_node_is_not_reset(start_cluster, "ip6 daddr ::1 reject", "localhost")

    # The mount namespace applies only to the worker thread and its child processes.
    with ThreadPoolExecutor() as executor:
        executor.submit(check_in_mount_namespace).result()


@KNOWN_LIMIT
def test_delayed_reset_spares_a_node_that_has_started_meanwhile(start_cluster):
    cluster = start_cluster(nodes=2, settings={"controller.reset_delay_seconds": 1}, **OPTIONS)
    with add_standard_server(cluster, "n03") as server:
        with server.reset_lock:
            server.kill_node()
            wait_until(lambda: server.reset_types, "the controller has sent a reset")
            server.restart_node()
            process = server.process
            wait_until(lambda: cluster.get_nodes()["n03"]["power_state"] == "on", "n03 runs")
        with suppress(subprocess.TimeoutExpired):
            process.wait(timeout=30)
            raise PromiseViolation("the reset has ended the new process of n03")


@KNOWN_LIMIT
def test_volume_keeps_a_home_if_its_partner_fails_during_a_shutdown(start_cluster):
    settings = {"node.shutdown_seconds": 100}
    cluster = start_cluster(nodes=3, time_scale=1, settings=settings, **OPTIONS)
    cluster.create_volume("share", "16M", "--class=latency")
    first, second = cluster.get_volume("share")["homes"]
    cluster.run("node", "start-maintenance", first)  # The cap therefore takes this server.
    process_id = cluster.get_process_id(first)
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.run, "power", "cap", "--machines=2", exit_code=None)
        wait_until(lambda: process_id not in cluster.list_process_ids(), f"{first} has exited")
        cluster.run("node", "power-cut", second)
        cluster.run("power", "restore")
    if all(cluster.get_nodes()[name]["power_state"] != "on" for name in (first, second)):
        raise PromiseViolation("no home of the volume runs")


@KNOWN_LIMIT
def test_shed_takes_two_minutes_although_hosts_shut_down_slowly(start_cluster):
    settings = {"node.shutdown_seconds": 150}
    cluster = start_cluster(nodes=4, time_scale=60, settings=settings, **OPTIONS)
    seconds = cluster.run_json("power", "shed", "30%", exit_code=None)["seconds"]
    if seconds > 120:
        raise PromiseViolation(f"the shed took {seconds} s")
