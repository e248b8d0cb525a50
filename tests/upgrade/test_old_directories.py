"""The start of cluster directories that release 0.1.0 wrote."""

import pytest

from harness.cluster import MIB
from harness.faults import cut_cluster_power, wait_for_redundancy
from harness.old_release import (
    BASE_PORTS,
    VOLUME_NAMES,
    VOLUME_SIZE,
    build_expected_contents,
    extract_fixture,
    has_live_log_records,
)
from harness.waiting import wait_until


@pytest.fixture(params=BASE_PORTS)
def old_cluster(request, tmp_path):
    with extract_fixture(request.param, tmp_path, BASE_PORTS[request.param]) as cluster:
        yield cluster


def verify_volumes(cluster, expected_contents):
    for name, expected in expected_contents.items():
        is_equal = cluster.connect(name).pread(VOLUME_SIZE, 0) == expected
        assert is_equal, f"volume {name} has unexpected contents"


def test_old_directory_keeps_all_data(old_cluster):
    expected_contents = {name: build_expected_contents(name) for name in VOLUME_NAMES}
    old_cluster.run("cluster", "up")
    verify_volumes(old_cluster, expected_contents)
    wait_until(
        lambda: "off" in [node["power_state"] for node in old_cluster.get_nodes().values()],
        "the stored cap has powered a server off",
    )

    old_cluster.run("power", "restore")
    for name, expected in expected_contents.items():
        offset = 5 * MIB - 2560
        expected[offset : offset + 512] = b"n" * 512
        old_cluster.connect(name).pwrite(b"n" * 512, offset)
        old_cluster.run("volume", "wake", name)
    wait_until(lambda: not has_live_log_records(old_cluster), "the logs are empty")
    wait_for_redundancy(old_cluster)

    cut_cluster_power(old_cluster)
    old_cluster.start()
    verify_volumes(old_cluster, expected_contents)
    wait_for_redundancy(old_cluster)
    assert "must be rebuilt" not in "".join(old_cluster.read_logs().values())
