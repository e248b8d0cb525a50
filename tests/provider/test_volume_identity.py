"""Labels, renames, repeated creations and snapshots of unfinished clones."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import urlsplit

import nbd
import pytest
from harness.api import get_leader_process_name
from harness.cluster import KIB, MIB
from harness.exports import read_export, write_bytes
from harness.waiting import wait_until

SIZE = MIB


def get_export_name(uri):
    return urlsplit(uri.strip()).path.removeprefix("/")


def rename_volume(cluster, name, new_name):
    return get_export_name(cluster.run("volume", "rename", name, new_name).stdout)


def assert_refused(cluster, *export_names):
    for export_name in export_names:
        with pytest.raises(nbd.Error):
            cluster.connect(export_name)


def list_names(cluster, *labels):
    volumes = cluster.run_json("volume", "list", *(f"--label={label}" for label in labels))
    return [volume["name"] for volume in volumes["volumes"]]


@contextmanager
def pause_homes(cluster, homes):
    process_ids = [cluster.get_process_id(home) for home in homes]
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        wait_until(
            lambda: all(cluster.get_nodes()[home]["power_state"] != "on" for home in homes),
            "the homes have failed",
        )
        yield
    finally:
        for process_id in cluster.list_process_ids() & set(process_ids):
            os.kill(process_id, signal.SIGCONT)


def test_labels_select_volumes(shared_cluster):
    cluster = shared_cluster
    cluster.create_volume("web", SIZE, "--label", "tenant=a & b", "--label", "tier=1")
    cluster.create_volume("mail", SIZE, "--label", "tenant=c")
    assert list_names(cluster, "tenant") == ["web", "mail"]
    assert list_names(cluster, "tenant=a & b", "tier=1") == ["web"]
    assert "tenant=a & b" in cluster.run("volume", "show", "web").stdout

    cluster.run("volume", "label", "web", "tenant=c", "--remove", "tier")
    assert list_names(cluster, "tenant=c") == ["web", "mail"]
    assert "label" in cluster.run("volume", "label", "web", "x=1", "y y=2", exit_code=2).stderr
    assert "limit" in cluster.run("volume", "label", "web", "x=" + "x" * 512, exit_code=1).stderr
    assert cluster.get_volume("web")["labels"] == {"tenant": "c"}
    cluster.run("volume", "create", "unlabelled", "--size", SIZE, "--label", "a=1,2", exit_code=2)
    assert "unlabelled" not in list_names(cluster)


def test_creation_with_the_same_key_returns_the_same_volume(shared_cluster):
    cluster = shared_cluster
    creation = ["volume", "create", "once", "--size", SIZE]
    with ThreadPoolExecutor() as executor:
        volumes = executor.map(
            lambda _: cluster.run_json(*creation, "--idempotency-key=k1"), range(4)
        )
    assert len({volume["id"] for volume in volumes}) == 1
    for arguments in (["--idempotency-key=k2"], []):
        assert "already exists" in cluster.run(*creation, *arguments, exit_code=1).stderr

    cluster.run("snapshot", "create", "once@first")
    cloning = ["volume", "clone", "once@first", "twin", "--idempotency-key=k3", "--label=copy=1"]
    assert cluster.run_json(*cloning)["id"] == cluster.run_json(*cloning)["id"]
    assert cluster.get_volume("twin")["labels"] == {"copy": "1"}


def test_no_earlier_export_name_opens_a_volume_after_a_swap(start_cluster):
    cluster = start_cluster(nodes=3, disk_profile="passthrough", policy="always-on")
    earlier_names = ["blue", "green"]
    for name in ("blue", "green"):
        cluster.create_volume(name, SIZE, "--idempotency-key", name)
        write_bytes(cluster, name, name[0].encode() * SIZE)
        earlier_names.append(get_export_name(cluster.get_volume(name)["unique_nbd_uri"]))
        earlier_names.append(get_export_name(cluster.run("snapshot", "create", f"{name}@s").stdout))
    earlier_names.append(rename_volume(cluster, "blue", "spare"))
    blue_name = rename_volume(cluster, "green", "blue")
    green_name = rename_volume(cluster, "spare", "green")

    cluster.kill_process(get_leader_process_name(cluster))
    assert list_names(cluster) == ["green", "blue"]
    new_name = get_export_name(cluster.create_volume("spare", SIZE))
    assert_refused(cluster, "spare", *earlier_names)
    assert read_export(cluster, new_name) == bytes(SIZE)
    assert read_export(cluster, blue_name) == read_export(cluster, "blue@s") == b"g" * SIZE
    assert read_export(cluster, green_name) == b"b" * SIZE
    cluster.run("volume", "create", "blue", "--size", SIZE, "--idempotency-key=blue", exit_code=1)


def test_refused_rename_changes_nothing(shared_cluster):
    cluster = shared_cluster
    for name in ("busy", "taken"):
        cluster.create_volume(name, SIZE)
    assert "already exists" in cluster.run("volume", "rename", "busy", "taken", exit_code=1).stderr
    assert "invalid" in cluster.run("volume", "rename", "busy", "a~1", exit_code=2).stderr
    connection = cluster.connect("busy")
    assert "in use" in cluster.run("volume", "rename", "busy", "idle", exit_code=1).stderr
    connection.pwrite(b"x" * KIB, 0)
    assert read_export(cluster, "busy").startswith(b"x" * KIB)


def test_concurrent_rename_and_creation_yield_one_volume(shared_cluster):
    cluster = shared_cluster
    for index in range(5):
        name, source_name = f"contested{index}", f"source{index}"
        cluster.create_volume(source_name, SIZE)
        commands = [("rename", source_name, name), ("create", name, "--size", SIZE)]
        with ThreadPoolExecutor() as executor:
            results = executor.map(lambda c: cluster.run("volume", *c, exit_code=None), commands)
        assert sorted(result.returncode for result in results) == [0, 1]
        assert list_names(cluster).count(name) == 1


def test_snapshot_waits_for_the_copy_of_a_clone(start_cluster):
    options = {"disk_profile": "passthrough", "policy": "always-on", "time_scale": 1}
    cluster = start_cluster(nodes=5, disks_per_node=1, **options)
    cluster.create_volume("template", SIZE)
    write_bytes(cluster, "template", b"t" * SIZE)
    cluster.run("volume", "wake", "template")
    cluster.wait_for_volume("template", offloaded_bytes=0)
    homes = cluster.get_volume("template")["homes"]
    cluster.run("snapshot", "create", "template@base")

    with ThreadPoolExecutor() as executor:
        with pause_homes(cluster, homes):
            cluster.run("volume", "clone", "template@base", "guest")
            creation = ["snapshot", "create", "guest@first"]
            assert "only after its copy" in cluster.run(*creation, exit_code=1).stderr
            assert "finish its copy" in cluster.run(*creation, "--wait=1", exit_code=1).stderr
            snapshot = executor.submit(cluster.run, *creation, "--wait=500")
        snapshot.result()
    write_bytes(cluster, "guest", b"g" * KIB)
    assert read_export(cluster, "guest@first") == b"t" * SIZE
