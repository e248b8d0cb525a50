"""Clusters and simulations with node.flash_log=true."""

import json
import os

from harness.cluster import MIB
from harness.commands import run_spindown
from harness.waiting import wait_until


def test_writes_to_a_sleeping_volume_are_on_flash_and_survive_a_restart(start_cluster):
    cluster = start_cluster(settings={"node.flash_log": "true"}, policy="offload", disks_per_node=2)
    cluster.create_volume("share", "16M")
    cluster.run("volume", "sleep", "share")
    expected = os.urandom(MIB)
    cluster.connect("share").pwrite(expected, 0)

    def list_disks():
        return cluster.run_json("disk", "list")["disks"]

    def list_used_logs():
        return [disk for disk in list_disks() if disk["live_log_bytes"] >= MIB]

    wait_until(lambda: len(list_used_logs()) >= 2, "two logs report the write")
    assert all(disk["is_log_device"] for disk in list_used_logs())
    for disk in list_disks():
        assert disk["is_log_device"] == (disk["index"] == 2)
        if disk["is_log_device"]:
            assert disk["home_count"] == disk["capacity_bytes"] == 0
            assert disk["watts"] <= 5

    cluster.stop()
    cluster.run("cluster", "up", "--set", "node.flash_log=false", exit_code=1)
    cluster.start()
    assert cluster.connect("share").pread(MIB, 0) == expected


def test_simulated_peak_has_a_write_p99_under_2_ms():
    cluster = ("--nodes", 6, "--racks", 3, "--set", "node.flash_log=true")
    peak = ("--workload", "office-week", "--start-hour", 58, "--hours", 0.05)
    report = json.loads(run_spindown("simulate", *cluster, *peak, "--json").stdout)
    assert report["write_count"] > 10000
    assert report["write_p99_ms"] < 2
    assert report["lost_write_count"] == report["stale_read_count"] == 0
