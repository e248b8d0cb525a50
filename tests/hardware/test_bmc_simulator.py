"""The BMC simulator with real node processes, through the DMTF's redfishtool."""

import json
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from harness.commands import run_program
from harness.waiting import wait_until


class Redfishtool:
    def __init__(self, cluster):
        arguments = json.loads((cluster.directory / "bmc/n01.json").read_text())["arguments"]
        self.address = urlsplit(arguments[arguments.index("--bmc-url") + 1]).netloc
        self.password = (cluster.credentials_directory / "bmc.password").read_text().strip()

    def run(self, command, exit_code=0):
        options = ["-r", self.address, "-S", "Never", "-u", "admin", "-p", self.password]
        return run_program("redfishtool", *options, *command.split(), exit_code=exit_code)

    def get_system(self):
        return json.loads(self.run("Systems -I n01 get").stdout)

    def get_meters(self):
        return self.get_system()["Oem"]["Spindown"]

    def get_watts(self):
        return json.loads(self.run("Chassis -I n01 getPowerReading").stdout)["PowerConsumedWatts"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(nodes=3, policy="always-on")


@pytest.mark.sanitize
@pytest.mark.parametrize("reset_type", ["GracefulShutdown", "ForceOff"])
def test_power_cycle_ends_and_restarts_the_process(cluster, reset_type):
    tool = Redfishtool(cluster)
    process_id = tool.get_meters()["ProcessId"]
    assert process_id == cluster.get_nodes()["n01"]["pid"]
    assert tool.get_watts() > 95

    tool.run(f"Systems -I n01 reset {reset_type}")
    wait_until(lambda: tool.get_system()["PowerState"] == "Off", "the server is off")
    wait_until(lambda: not Path(f"/proc/{process_id}").exists(), "the process is reaped")
    assert tool.get_watts() == 10
    earlier, later = tool.get_meters(), tool.get_meters()
    assert later["EnergyJoules"] > earlier["EnergyJoules"]
    assert later["Disks"] == earlier["Disks"]

    tool.run("Systems -I n01 reset On")
    wait_until(lambda: tool.get_meters()["ProcessId"] not in (0, process_id), "the node runs")


def test_wrong_password_changes_nothing(cluster):
    tool = Redfishtool(cluster)
    tool.password = "wrong"
    assert "401" in tool.run("Systems -I n01 reset ForceOff", exit_code=None).stderr
    assert Redfishtool(cluster).get_system()["PowerState"] == "On"


def test_restarted_simulator_adopts_its_nodes(cluster):
    tool = Redfishtool(cluster)
    process_id = tool.get_meters()["ProcessId"]
    cluster.kill_process("bmc")
    cluster.start()
    assert tool.get_meters()["ProcessId"] == process_id

    cluster.kill_process("n01")
    wait_until(lambda: tool.get_meters()["ProcessId"] == 0, "the crash is detected")
    assert tool.get_system()["PowerState"] == "On"


def test_counters_continue_after_cluster_down(cluster):
    tool = Redfishtool(cluster)
    wait_until(lambda: tool.get_meters()["Disks"][0]["State"] == "idle", "the disk spins")
    before = tool.get_meters()
    cluster.stop()
    cluster.start()
    wait_until(lambda: tool.get_meters()["Disks"][0]["SpinUpCount"] == 2, "a second spin-up")
    assert tool.get_meters()["EnergyJoules"] > before["EnergyJoules"]
