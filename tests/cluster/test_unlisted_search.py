"""The search for unlisted data after a restore, with a disk that does not mount."""

import pytest

from harness.api import ApiClient
from harness.metadata import restore_without_volume
from harness.waiting import wait_until

SECTOR_DATA = b"x" * 512


def start_with_failed_disk(cluster, tmp_path):
    """Return the unlisted volume, the path of n01's homes and that of their saved file."""
    restore_without_volume(cluster, SECTOR_DATA)
    (home_path,) = cluster.directory.glob("nodes/n01/disk*.homes")
    saved_path = home_path.rename(home_path.with_suffix(".saved"))
    home_path.symlink_to(tmp_path / "unmounted/file")
    cluster.run("cluster", "up", exit_code=None)
    (unlisted,) = wait_until(lambda: cluster.run_json("unlisted", "list")["unlisted"], "a search")
    return unlisted, home_path, saved_path


def test_replacement_of_an_unsearched_disk_does_not_complete(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3, disks_per_node=1, policy="always-on", time_scale=100)
    start_with_failed_disk(cluster, tmp_path)
    api, target = ApiClient(cluster), "/v1/nodes/n01/disks/0/replacement"
    assert api.send_request("PUT", target).status == 200

    def get_status_after_search():
        # Another node can have listed the volume before n01 has reported its search.
        text = api.send_request("GET", target).text
        return None if "n01 must run to search its disks" in text else text

    status_text = wait_until(get_status_after_search, "n01 has reported its search")
    assert "disk 0 of n01 failed before the search" in status_text


@pytest.mark.parametrize("is_destroyed", [False, True])
def test_adoption_waits_for_the_search_of_a_failed_disk(start_cluster, tmp_path, is_destroyed):
    cluster = start_cluster(nodes=3, disks_per_node=1, policy="always-on", time_scale=100)
    unlisted, home_path, saved_path = start_with_failed_disk(cluster, tmp_path)
    arguments = ("unlisted", "adopt", unlisted["id"], "adopted")
    result = cluster.run(*arguments, exit_code=1)
    assert "disk 0 of n01 failed before the search" in result.stderr

    if is_destroyed:
        cluster.run("disk", "replace", "n01", "0", "--destroyed")
    else:
        saved_path.replace(home_path)
        cluster.run("node", "restart", "n01")
    wait_until(lambda: cluster.run(*arguments, exit_code=None).returncode == 0, "an adoption")
    assert cluster.connect("adopted").pread(len(SECTOR_DATA), 0) == SECTOR_DATA
