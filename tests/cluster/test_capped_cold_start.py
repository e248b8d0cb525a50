"""Cold starts that wait for more nodes than a hard cap allows at once."""

import subprocess

import pytest

from harness.commands import BINARY
from harness.waiting import wait_until

SECTOR_DATA = b"x" * 512


@pytest.fixture
def written_cluster(request, start_cluster):
    settings = getattr(request, "param", {"controller.reset_delay_seconds": 1})
    cluster = start_cluster(
        nodes=9, disks_per_node=1, policy="always-on", time_scale=60, settings=settings
    )
    for index in range(24):
        cluster.create_volume(f"v{index}", "16M")
        cluster.connect(f"v{index}").pwrite(SECTOR_DATA, 0)
    return cluster


def wait_for_serving_volume(cluster, timeout_seconds):
    wait_until(
        lambda: any(volume["state"] != "recovering" for volume in cluster.get_status()["volumes"]),
        "a volume serves",
        timeout_seconds,
    )
    assert cluster.get_status()["power"]["cap"]["max_machines"] == 5


def start_under_cap_without_four_nodes(cluster, is_power_cut):
    cluster.stop()
    # These nodes cannot start before the cap is set, like servers with a slow boot.
    directories = [cluster.directory / "nodes" / f"n0{index}" for index in range(6, 10)]
    for directory in directories:
        directory.rename(directory.with_suffix(".saved"))
        directory.touch()
    with subprocess.Popen([BINARY, "cluster", "up", "--dir", cluster.directory]) as launcher:
        wait_until(lambda: cluster.run("status", exit_code=None).returncode == 0, "a leader")
        cluster.run("power", "cap", "--machines", 5, exit_code=None)
        launcher.kill()
    for directory in directories:
        if is_power_cut:  # Otherwise it is reset in its own slot.
            cluster.run("node", "power-cut", directory.name)
        directory.unlink()
        directory.with_suffix(".saved").rename(directory)


@pytest.mark.parametrize("is_power_cut", [False, True])
def test_cold_start_serves_under_a_cap_that_keeps_earlier_nodes_off(written_cluster, is_power_cut):
    start_under_cap_without_four_nodes(written_cluster, is_power_cut)
    wait_for_serving_volume(written_cluster, 40)


@pytest.mark.parametrize("is_power_cut", [False, True])
@pytest.mark.parametrize("written_cluster", [{}], indirect=True, ids=["default-settings"])
def test_cold_start_serves_under_a_cap_after_the_backoff_of_the_resets(
    written_cluster, is_power_cut
):
    start_under_cap_without_four_nodes(written_cluster, is_power_cut)
    wait_for_serving_volume(written_cluster, 100)  # The backoff takes 60 s.
