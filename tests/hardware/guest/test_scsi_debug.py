"""Linux's scsi_debug disks. This file runs only inside the guest of harness/guest.py."""

import os
from pathlib import Path

import pytest

from harness.cluster import KIB, MIB
from harness.commands import run_program, run_spindown
from harness.deployment import HOSTS
from harness.guest import is_guest
from harness.waiting import wait_until

assert is_guest(), "these tests erase disks, and must run inside the guest"

NODES = ("n01", "n02", "n03")
DISKS_PER_NODE = 3
SETTINGS = {
    "policy.name": "offload",
    "disk.log_capacity": "16M",
    "disk.extent_size": "1M",
    "disk.failure_timeout_seconds": 15,
    "node.cache_size": "1M",
    # Emulated processors are slow.
    "controller.failure_timeout_ms": 20000,
    "controller.election_timeout_ms": 20000,
}
NOT_READY_EXIT_CODE = 2
# The syntax of scsi_debug's error files: type, count, operation code, then status and sense.
TWO_UNRECOVERED_READ_ERRORS = "2 -2 0x28 0x0 0x0 0x2 0x3 0x11 0x0"
NO_RESPONSE_TO_ANY_COMMAND = "0 1 0xff"


@pytest.fixture(scope="module")
def devices():
    """Blank disks with logical blocks of 4 KiB: those of the nodes, and one spare."""
    count = len(NODES) * DISKS_PER_NODE + 1
    run_program("modprobe", "sd_mod")
    options = [f"add_host={count}", "per_host_store=1", "dev_size_mb=80", "sector_size=4096"]
    run_program("modprobe", "scsi_debug", "delay=0", *options)
    wait_until(lambda: len(list(Path("/dev").glob("sd?"))) == count, "every disk exists")
    return sorted(Path("/dev").glob("sd?"))


def is_stopped(device):
    return run_program("sg_turs", device, exit_code=None).returncode == NOT_READY_EXIT_CODE


def get_error_file(device):
    address = Path(f"/sys/block/{device.name}/device").resolve().name
    return Path(f"/sys/kernel/debug/scsi_debug/{address}/error")


class ScsiCluster:
    def __init__(self, deployment):
        self.deployment = deployment
        self.run_json = deployment.run_client
        self.processes = {}
        settings = [f"--set={key}={value}" for key, value in SETTINGS.items()]
        self.options = [deployment.etcd_option, *settings]
        deployment.start_etcd()
        api = f"--api-listen={deployment.get_address(HOSTS[-1], 'api')}"
        deployment.start_daemon(HOSTS[-1], "controller", api, *self.options)
        deployment.start_daemon(HOSTS[0], "gateway", *self.options)

    def start_node(self, name, devices, log_device=None):
        if previous := self.processes.get(name):
            previous.kill()
            previous.wait()
        options = [f"--name={name}", f"--dir={self.deployment.directory}/{name}", *self.options]
        options += ["--device", *devices] if devices else []
        options += ["--log-device", log_device] if log_device else []
        host = HOSTS[NODES.index(name)]
        self.processes[name] = self.deployment.start_daemon(host, "node", *options)
        return self.processes[name]

    def wait_for_nodes(self):
        def list_process_ids():
            nodes = self.run_json("node", "list", exit_code=None).get("nodes", [])
            return {node["pid"] for node in nodes if node["power_state"] == "on"}

        expected = {process.pid for process in self.processes.values()}
        wait_until(lambda: list_process_ids() == expected, "every node has joined")

    def list_disks(self, name, field):
        disks = self.run_json("disk", "list")["disks"]
        return [disk[field] for disk in disks if disk["node"] == name]


def get_wwn(device):
    return Path(f"/sys/block/{device.name}/device/wwid").read_text().strip()


def test_format_refuses_a_disk_that_is_in_use_or_has_a_signature(devices):
    device = devices[-1]
    run_program("mkfs.ext4", "-q", device)
    assert "signature of type ext4" in run_spindown("disk", "format", device, exit_code=1).stderr
    run_program("e2fsck", "-fn", device)
    run_program("wipefs", "--all", device)
    with open(os.open(device, os.O_RDONLY | os.O_EXCL)):
        assert "is in use" in run_spindown("disk", "format", device, exit_code=1).stderr


def test_sleep_cycle_and_disk_faults(devices, deployment):
    cluster = ScsiCluster(deployment)
    assert cluster.start_node(NODES[0], devices[:1]).wait() == 1, "the disk is not formatted"
    for device in devices:
        run_spindown("disk", "format", device)
    node_devices = {name: devices[index : -1 : len(NODES)] for index, name in enumerate(NODES)}
    for name in NODES:
        cluster.start_node(name, node_devices[name])
    cluster.wait_for_nodes()
    cluster.run_json("volume", "create", "share", "--size=1M")
    cluster.run_json("volume", "grant", "share", "vm1")
    connection = deployment.connect("share")
    expected = bytearray(os.urandom(MIB))
    connection.pwrite(expected, 0)
    homes = cluster.run_json("volume", "explain", "share")["disks"]
    home_devices = [node_devices[home["node"]][home["index"]] for home in homes]

    def restart_nodes():
        """Empty the caches, and list each node's disks in reverse order."""
        for name in NODES:
            cluster.start_node(name, node_devices[name][::-1])
        cluster.wait_for_nodes()

    # A write to a sleeping volume is off-loaded, and a wake reclaims it.
    cluster.run_json("volume", "sleep", "share")
    assert all(map(is_stopped, home_devices))
    expected[512 : 512 + 3 * KIB] = data = os.urandom(3 * KIB)
    connection.pwrite(data, 512)
    assert connection.pread(len(data), 512) == data
    assert cluster.run_json("volume", "show", "share")["offloaded_bytes"] == len(data)
    assert all(map(is_stopped, home_devices))
    cluster.run_json("volume", "wake", "share")
    wait_until(
        lambda: cluster.run_json("volume", "show", "share")["offloaded_bytes"] == 0,
        "the write is reclaimed",
    )
    assert not any(map(is_stopped, home_devices))

    # Medium errors on the first home fail neither the read nor the disk.
    restart_nodes()
    first_node, first_device = homes[0]["node"], home_devices[0]
    error_file = get_error_file(first_device)
    error_file.write_text(TWO_UNRECOVERED_READ_ERRORS)
    assert connection.pread(MIB, 0) == expected
    wait_until(
        lambda: error_file.read_text().splitlines()[-1].split()[1] == "0",
        "both errors have occurred",
    )
    assert "failed" not in cluster.list_disks(first_node, "state")
    assert cluster.list_disks(first_node, "identity") == [*map(get_wwn, node_devices[first_node])]

    # A hung disk fails alone, and the spare takes its index.
    # A process cannot exit until the kernel has given up its commands, after six of these timeouts.
    Path(f"/sys/block/{first_device.name}/device/timeout").write_text("5")
    error_file.write_text(NO_RESPONSE_TO_ANY_COMMAND)
    expected = os.urandom(MIB)
    connection.pwrite(expected, 0)
    wait_until(lambda: "failed" in cluster.list_disks(first_node, "state"), "the disk fails")
    assert cluster.list_disks(first_node, "state").count("failed") == 1
    assert connection.pread(MIB, 0) == expected
    node_devices[first_node][homes[0]["index"]] = devices[-1]
    restart_nodes()
    assert cluster.list_disks(first_node, "identity") == [*map(get_wwn, node_devices[first_node])]
    assert connection.pread(MIB, 0) == expected

    assert cluster.start_node(first_node, []).wait() == 2, "--device is missing"
    assert "holds data" in run_spindown("disk", "format", devices[-1], exit_code=1).stderr
    run_spindown("disk", "format", devices[-1], "--erase-cluster-data")
