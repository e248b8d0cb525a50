"""The start of cluster directories, and the restore of backups, that d4f34c0 wrote."""

import pytest

from harness.faults import cut_cluster_power, wait_for_redundancy
from harness.format3_release import BASE_PORTS, EXPORT_STAGES, VOLUME_SIZE, build_expected_contents
from harness.old_release import extract_fixture


@pytest.fixture(params=BASE_PORTS)
def cluster(request, tmp_path):
    with extract_fixture(request.param, tmp_path, BASE_PORTS[request.param]) as old_cluster:
        yield old_cluster


def list_wrong_exports(cluster, expected_contents):
    return [
        name
        for name, expected in expected_contents.items()
        if cluster.connect(name).pread(VOLUME_SIZE, 0) != expected
    ]


def test_volumes_snapshots_clones_and_backups_keep_all_data(cluster):
    expected_contents = {name: build_expected_contents(name) for name in EXPORT_STAGES}
    cluster.start()
    assert list_wrong_exports(cluster, expected_contents) == []
    cluster.wait_for_volume("clone", uncopied_clone_bytes=0)

    for name in ("data", "clone"):
        expected_contents[name][4096:4608] = b"n" * 512
        cluster.connect(name).pwrite(b"n" * 512, 4096)
    backup_directory = cluster.directory / "backups"
    (backup,) = cluster.run_json("backup", "create", "data", "--to", backup_directory)["backups"]
    assert backup["is_incremental"]
    for number, source in enumerate(["data@first", "data@second", "data"], start=1):
        options = [f"--from={backup_directory}", f"--number={number}", f"--name=restored{number}"]
        cluster.run("backup", "restore", "data", *options)
        expected_contents[f"restored{number}"] = expected_contents[source]
    wait_for_redundancy(cluster)

    cut_cluster_power(cluster)
    cluster.start()
    assert list_wrong_exports(cluster, expected_contents) == []
    wait_for_redundancy(cluster)
    assert "must be rebuilt" not in "".join(cluster.read_logs().values())
