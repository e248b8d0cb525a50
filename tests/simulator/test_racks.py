"""`spindown simulate` with racks."""

import json

from harness.commands import run_spindown

SMALL_CLUSTER = ("--nodes", 9, "--disks-per-node", 4, "--set", "disk.capacity=16G")
OFFICE_HOURS = ("--start-hour", 57.5, "--load-factor", 0.01)


def run_simulation(*arguments):
    command = ("simulate", *SMALL_CLUSTER, *OFFICE_HOURS, *arguments, "--json")
    return json.loads(run_spindown(*command).stdout)


def test_every_write_is_stored_in_two_racks():
    report = run_simulation("--workload", "office-week", "--hours", 1, "--racks", 3)
    assert report["write_count"] > 0
    assert report["single_rack_write_count"] == report["single_copy_write_count"] == 0


def test_rack_loss_loses_nothing_and_pins_no_logs():
    report = run_simulation("--workload", "rack-loss", "--hours", 6)
    assert report["rack_loss"]["destroyed_server_count"] == 3
    assert report["rack_loss"]["destroyed_live_log_bytes"] > 0
    assert report["lost_write_count"] == report["stale_read_count"] == 0
    assert report["unreclaimed_bytes"] == 0
    assert report["single_rack_write_count"] == report["single_copy_write_count"] == 0
    assert report["unplaceable_write_count"] > 0  # Two racks cannot hold every replica.


def test_more_racks_than_nodes_are_refused():
    arguments = ("--workload", "office-week", "--nodes", 4, "--racks", 5)
    assert "racks=5 exceeds nodes=4" in run_spindown("simulate", *arguments, exit_code=2).stderr


def test_morning_surge_fills_logs_across_racks():
    arguments = ("--workload", "morning-surge", "--nodes", 6, "--racks", 2, "--hours", 0.01)
    report = json.loads(run_spindown("simulate", *arguments, "--json").stdout)
    assert report["write_count"] > 0
    assert report["single_rack_write_count"] == 0
