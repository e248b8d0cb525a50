"""Logs on an NVMe namespace and on a SCSI device. This file runs only inside the guest."""

import os
from pathlib import Path

from harness.cluster import MIB
from harness.commands import run_program, run_spindown
from harness.waiting import wait_until
from test_scsi_debug import ScsiCluster, devices  # noqa: F401

NVME_PATH = Path("/dev/nvme0n1")


def test_mixed_cluster_logs_on_its_log_devices(devices, deployment):  # noqa: F811
    run_program("modprobe", "nvme")
    wait_until(NVME_PATH.exists, "the namespace exists")
    node_devices = {
        "n01": (devices[0:2], NVME_PATH),
        "n02": (devices[2:4], devices[4]),
        "n03": (devices[5:7], None),
    }
    for device in [*devices[:7], NVME_PATH]:
        run_spindown("disk", "format", device)
    cluster = ScsiCluster(deployment)
    assert cluster.start_node("n01", [NVME_PATH]).wait() == 2, "NVMe requires --log-device"

    def start_nodes():
        for name, arguments in node_devices.items():
            cluster.start_node(name, *arguments)
        cluster.wait_for_nodes()

    start_nodes()
    assert cluster.list_disks("n01", "is_log_device") == [False, False, True]
    cluster.run_json("volume", "create", "share", "--size=1M")
    cluster.run_json("volume", "grant", "share", "vm1")
    connection = deployment.connect("share")
    cluster.run_json("volume", "sleep", "share")

    def write_to_log_devices():
        connection.pwrite(expected, 0)
        return all(cluster.list_disks(name, "live_log_bytes")[2] >= MIB for name in ("n01", "n02"))

    expected = os.urandom(MIB)
    wait_until(write_to_log_devices, "both log devices hold the write")
    start_nodes()
    assert connection.pread(MIB, 0) == expected
    assert "failed" not in cluster.list_disks("n01", "state")
    assert cluster.list_disks("n01", "home_count")[2] == 0
